# Snapshots that were taken away are written again once their servers are removed

**Found by.** An independent tester of storage (a model).

**How it showed.** A living run's snapshots are taken away as the manual says, and their servers are later removed. An alert calls them lost, and the pool replays the run and writes them again. No data is lost.

**The cause.** Only the receipts on those servers say that the files were taken away, and a handover copies only files.

**The fix.** Before the leader lets a server depart, it commits a note of the living runs' snapshots that have been taken away. It does so only if all other members have answered, since one of them might still have a file.
We first meant to copy the receipts. But a copy of a lone receipt would hide that a silent server may have the last file, and an heir of 0.6 could not take it.

**The cost.** The note has a line for each stretch of such snapshots, and at most 1,024 lines. Beyond that, or if all servers with the receipts die first, the snapshots are still written again.

**The test.** `tests/cluster/test_archived_snapshots.py`.
