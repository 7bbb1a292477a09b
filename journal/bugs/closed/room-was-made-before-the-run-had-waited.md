# Uploads and kept steps could go before the run had waited for room

**Found by.** Reading, while we traced the simulator's seed 6101084.

**How it showed.** P343 gives the operator 90 s of a waiting run before uploads are ended and kept steps are dropped. If many disks had been full for 90 s while the run went on with the others, and one more then filled, they went at once.

**The cause.** The 90 s counted from when many disks were full, and not from when the run began to wait.

**The fix.** They count from the beginning of the wait.

**The test.** `ARunIsStuckOnlyOnceItHasWaitedItselfHoweverLongManyDisksWereFull`.

**The seed itself** showed no fault of the product: see [the new seeds](../../trials/new-seeds-for-release-0-7.md).
