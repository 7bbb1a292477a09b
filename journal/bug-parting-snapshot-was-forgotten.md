# A deleted parent's snapshot of the parting step was not looked after

**Found by.** An independent tester of the operator's tools.

**How it showed.** A branch began at step 10, which its own period did not cover, so it listed its parent's snapshot of that step. The parent was deleted, and a disk was lost. That snapshot was not written again, and no alert said so.

**The cause.** A deleted run's snapshots ended before the step at which its branches part from it.

**The fix.** They include that step if a living branch lists it, and the pool may replay the step for that purpose.

**The test.** `test_a_deleted_parents_snapshot_of_the_parting_step_is_written_again`. It fails with release 0.3.0.

**The cost.** None.
