# A replacement that never took place deleted an older run for good

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** `first` had been replaced by `second`, and could still be brought back. A third run was submitted to replace `second`, and was withdrawn before its turn. `first` was gone, although `--replace` promises to delete nothing until the new run has computed a step.

**The cause.** `submit` deleted the older run as soon as the pool had accepted the new one, and counted its room as free.

**The fix.** `submit` deletes it only once it has seen the replacement take place, for which it waits up to 30 s while the pool works on the new run. Otherwise the older run stays, and goes with the next replacement or with `delete`.
The leader cannot do this later by itself, since nothing that cannot be undone may happen to a run on a leader's word.

**What is left.** If the pool refuses the new run for lack of room, `submit` warns, tries again with that room counted as free, and deletes the older run at once. We first refused such a run, but replacements in a row must work in the room of two runs. That case is [an open bug](../open/replacement-on-full-disks-deletes-early.md).

**The test.** `test_a_replacement_that_has_not_taken_place_deletes_no_older_run`.
