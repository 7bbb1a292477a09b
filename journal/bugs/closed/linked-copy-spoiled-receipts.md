# A resumed `cp -al` copy overwrote the original's receipts of snapshots

**Found by.** An independent tester of the fixes to run folders.

**How it showed.** The copy wrote a snapshot again. The original then called its own intact snapshot lost.

**The cause.** A receipt was overwritten in place, and the two folders shared that file.

**The fix.** The old receipt is removed first.

**The test.** `tests/cluster/test_linked_snapshots.py`.

**The cost.** None.
