# A new leader gives the snapshots of absent servers a third copy

**Found by.** An independent tester of [the fix that causes it](bugs/absent-server-held-up-others-copies.md) (a model). We kept that fix, since the bug that it mends lost data.

**How it shows.** The leader of five servers is killed, and returns after 30 s. Over half of the files then have three copies for good, which take room from later snapshots.

**The cause.** Only the leader remembers where each copy was last seen, so its successor takes every absent copy for lost.

**What was tried.** Nothing yet. Each server could keep that record for its own files, or the leader could remove a surplus copy once all three have been checked.

**The test.** `test_a_short_absence_of_the_leader_copies_no_snapshot` in `tests/known_issues/test_snapshots_of_an_absent_server.py`.
