# `remove` can refuse a dead server for a snapshot that it does not have

**Found by.** An independent tester of [the census of snapshots](remove-guessed-what-a-dead-server-had.md) (a model).

**How it shows.** `remove` says that the server may have a last copy in two cases where it has none. In one, snapshots were taken away both before and after its death. In the other, it died before the pool's first snapshot, and a deleted run has an incomplete one.

**The cause.** The census has one checksum of all that was taken away, so it cannot tell an old case from a new one. And it counts as complete only once all members have answered about some snapshot.

**The fix.** The census has [a mark](new-leader-makes-third-copies.md) of each server's left receipts, which shows whether a lone receipt was known before. A deleted run's snapshot also counts if receipts make up for the files that it lacks.
While no run has been deleted and all members have one release, the census is complete without the absent ones.

**The tests.** `tests/cluster/test_snapshots_of_an_absent_server.py`, which also checks that an earlier taking away excuses no later loss.
