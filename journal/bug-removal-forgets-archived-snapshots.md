# Snapshots that were taken away are written again once their servers are removed (open)

**Found by.** An independent tester of storage (a model).

**How it shows.** A living run's snapshots are taken away as the manual says, and their servers are later removed. An alert calls them lost, and the pool replays the run and writes them again. No data is lost.

**The cause.** Only the receipts on those servers say that the files were taken away, and a handover copies only files.

**What was tried.** Nothing yet. The handover should copy those receipts too, and an heir of 0.6 cannot take them.

**The test.** `tests/known_issues/test_archived_snapshots.py`.
