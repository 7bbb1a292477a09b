# A changed schedule was applied to the past in three more places

**Found by.** Independent testers of the clients and of the operator's tools.

**How it showed.** After `run --dir` had changed `--keep-every`, a revocation held and recomputed past steps that had never been kept. After a change of `--snapshot-every`, the first snapshot of a branch left the list, and in a folder with a second run, `run` failed for a snapshot that had never been due.

**The cause.** The revocation and the listing knew only the present schedule. The note of finished snapshots rounded the lines of all other runs up to their periods, which looked like a false claim under a finer one.

**The fix.** Two signed labels of the run say where the present `--keep-every` began, and whether the first step had a snapshot. The note copies the other lines as they are, also that of a run whose snapshots are turned off.

**The test.** `tests/cluster/test_changed_schedules.py`, whose tests all fail with release 0.3.0.

**The cost.** Steps of an earlier `--keep-every` were not held again, until [a later fix](recovered-run-loses-earlier-kept-steps.md). Schedules that older releases changed have no such labels.
