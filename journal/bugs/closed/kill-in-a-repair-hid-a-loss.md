# A kill during a repair made a later loss pass for a taking away

**Found by.** An independent tester of the catalogue of snapshots (a model).

**How it showed.** An heir was killed between a copy's receipt and its file, and the other holder then lost its disk. That snapshot was never written again, and no alert came.

**The cause.** A finished receipt without its file means that the owner has moved the file. A first writing avoided that state, but a copy did not.

**The fix.** Every receipt is first stored as unfinished, and is finished once its file is in place.

**The cost.** One more sync for each copy.

**The test.** `TheReceiptOfACopyIsUnfinishedUntilItsFileIsInPlace`.
