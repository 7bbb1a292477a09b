# `delete` ended a local pool, and deleted nothing

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** `driftwell delete --pool DIR x` in the folder of a live `driftwell run` failed after 30 s with "the pool does not answer", and the run stayed.

**The cause.** Our own fix for due snapshots. `delete` stops the run and waits for them, and `run` ends by itself once a stopped run has written its snapshots.

**The fix.** `delete` holds a shared lock in the run's folder, and `run` does not end by itself while anyone does. The kernel drops the lock if `delete` dies. A `delete` that is given a URL cannot take it, so use `--stay` for that.

**The test.** `test_a_local_pool_stays_up_for_a_deletion_that_waits` in `tests/cluster/test_snapshots_stay_safe.py`.

**The cost.** None.
