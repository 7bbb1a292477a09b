# A deleted parent's snapshot of the parting step was not looked after (open in one case)

**Found by.** An independent tester of the operator's tools.

**How it showed.** A branch began at step 10, which its own period did not cover, so it listed its parent's snapshot of that step. The parent was deleted, and a disk was lost. That snapshot was not written again, and no alert said so.

**The cause.** A deleted run's snapshots ended before the step at which its branches part from it.

**The fix.** They include that step if a living branch lists it, and the pool may replay the step for that purpose.

**The test.** `test_a_deleted_parents_snapshot_of_the_parting_step_is_written_again`. It fails with release 0.3.0.

**The cost.** None.

**What stays open.** Another tester deleted a parent that itself began at the parting step, while the branch had a new grid. The parent then has no step to replay from, and a replay for a snapshot does not turn to its ancestors, as restoring does.
That was not attempted. An alert names the snapshot, and the step can still be exported from the branch. `tests/known_issues/test_snapshot_before_a_new_grid.py` is expected to fail.
