# A deleted parent's snapshot of the parting step was not looked after

**Found by.** An independent tester of the operator's tools.

**How it showed.** A branch began at step 10, which its own period did not cover, so it listed its parent's snapshot of that step. The parent was deleted, and a disk was lost. That snapshot was not written again, and no alert said so.

**The cause.** A deleted run's snapshots ended before the step at which its branches part from it.

**The fix.** They include that step if a living branch lists it, and the pool may replay the step for that purpose.

**The test.** `test_a_deleted_parents_snapshot_of_the_parting_step_is_written_again`. It fails with release 0.3.0.

**The cost.** None.

**A second case.** Another tester deleted a parent that itself began at the parting step, while the branch had a new grid. The parent shared no step with the branch, so it kept none, and a replay had nothing to start from.
Such a parent now keeps its first step for as long as a living run lists its snapshot of that step. If the step is lost, it is restored from the parent's ancestors when the snapshot needs it. That costs the room of one step.
`test_so_is_that_of_a_parent_that_began_at_the_parting_step` shows it, and fails with release 0.4.0. A parent that an earlier version has deleted no longer has the step. An alert then names the snapshot, and the step can be exported from the branch.
