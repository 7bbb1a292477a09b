# `remove` can refuse a dead server for a snapshot that it does not have

**Found by.** An independent tester of [the census of snapshots](bugs/remove-guessed-what-a-dead-server-had.md) (a model).

**How it shows.** `remove` says that the server may have a last copy in two cases where it has none. In one, snapshots were taken away both before and after its death. In the other, it died before the pool's first snapshot, and a deleted run has an incomplete one.

**The cause.** The census has one checksum of all that was taken away, so it cannot tell an old case from a new one. And it counts as complete only once all members have answered about some snapshot.

**What was tried.** Nothing yet. A list of the snapshots that were seen to be taken away would mend the first, but needs a bound.

**The tests.** `tests/known_issues/test_snapshots_of_an_absent_server.py`.
