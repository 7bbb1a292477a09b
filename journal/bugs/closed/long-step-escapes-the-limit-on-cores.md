# A long step escaped `--cores`, revocation and deletion

**Found by.** An independent tester of permissions (a model).

**How it showed.** A submitter with `--cores 0.05` gave `--substeps 10000`, and kept two cores busy, even after its token was revoked and its run deleted.

**Cause.** The leader charged, throttled and ended a stint only between whole steps.

**Fix.** Once a step has cost 10 core-seconds, each worker rests between substeps, so that the run keeps to its part of the limit. The leader credits the time that a step took, so that it is not waited for twice. The step under way is given up when its run is deleted or its token revoked.

**Test.** `test_a_long_step_keeps_to_its_submitters_cores_and_ends_with_its_run` in `tests/cluster/test_runs_fail_alone.py`, which fails on 0.6. In the tester's script the submitter kept 0.04 cores busy, and none after the deletion.

**Cost.** A step still enters the count of CPU time only when it ends, so one that is given up is never counted.
