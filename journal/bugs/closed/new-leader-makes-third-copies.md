# A new leader gives the snapshots of absent servers a third copy

**Found by.** An independent tester of [the fix that causes it](absent-server-held-up-others-copies.md) (a model). We kept that fix, since the bug that it mends lost data.

**How it shows.** The leader of five servers is killed, and returns after 30 s. Over half of the files then have three copies for good, which take room from later snapshots.

**The cause.** Only the leader remembers where each copy was last seen, so its successor takes every absent copy for lost.

**The fix.** The committed census has a mark for each server, which is the exclusive or of its files' checksums. A leader waits if the files with one listed copy have exactly the joint mark of the absent servers.
Any other loss makes the marks differ, and it then copies as before. We did not let it remove surplus copies, since a mistake there would lose data.

**What failed.** The first fix worked only if the leader had looked at the snapshots once more before it died. After a writing, it made the marks from a listing that was older than the copies.
The test of that fix therefore failed in about one run of three, and made CI refuse a delivery. We first suspected a mark that was added twice. `add_copies` now adds the copies that it has made to the listing.

**The cost.** The census takes up to 64 bytes for each server. A new leader still makes third copies if another file was lost or taken away at the same time, or if the old one died in the moment between its two notes about a snapshot.

**The tests.** `test_a_short_absence_of_the_leader_copies_no_snapshot`, `test_a_leader_that_dies_just_after_a_later_snapshot_causes_no_third_copy` and `test_a_new_leader_restores_a_copy_that_was_lost_as_the_old_one_went` in `tests/cluster/test_snapshots_of_an_absent_server.py`.
