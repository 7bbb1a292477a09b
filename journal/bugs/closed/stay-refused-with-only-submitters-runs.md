# `run --stay` was refused if only submitters' runs remained

**Found by.** An independent tester of the operator's tools (a model), in 0b7dbf46.

**How it showed.** It ended with "no run is the default".

**The cause.** The command must follow a run, and looked only among the operator's.

**The fix.** It then follows a submitter's run, and leaves it as it is.

**The test.** `test_stay_starts_a_pool_that_has_only_a_submitters_run` in `tests/cluster/test_resuming_with_other_runs.py`.

**The cost.** None.
