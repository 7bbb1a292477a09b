# After snapshots were taken away, removing a dead server could need `--force`, and new disks brought them back

**Found by.** An independent tester of the operator's tools (a model), at a412eb5d.

**How it showed.** Servers died and were replaced one at a time, and a later removal was refused for the sake of a deleted run's snapshot that had been taken away (P70). A living run's were written again once its disks had been replaced (P368). Nothing was lost.

**The cause.** Only the receipts said that a snapshot had been taken away, and they went with the disks. The pool noted their word only when a server departed.

**The fix.** Every look notes it in [the catalogue](../../decisions/a-catalogue-of-snapshots.md). It costs one change of the configuration.

**The test.** `test_a_snapshot_that_was_taken_away_stays_so_on_new_disks`.
