# During an upgrade, servers of 0.6 were removed with the snapshots of deleted runs

**Found by.** An independent tester of the fixes after release 0.6 (a model).

**How it showed.** Only servers of 0.6 had the files of a deleted run. An upgraded leader removed each of them in a second, and the snapshots were gone.
Once an upgraded server had such files, `leave NAME` could be refused for any server, with advice to free disk space.

**The cause.** Asked for its folders, a server of 0.6 gives an empty answer, which counted as having none. Such a server cannot take a deleted run's files either.

**The fix.** An upgraded server puts its ID into that answer. Once any run has been deleted, the removal of a server that answers without it is refused until it has been upgraded. So is that of a silent server whose partner is such a one.
A server of 0.6 may still leave, since its disk returns, and the pool notes that it has not handed those files over.

**The test.** `test_a_server_of_0_6_is_upgraded_before_it_is_removed_with_a_deleted_runs_snapshot` in tests/cluster/test_last_copies_of_snapshots.py. Its first draft killed two servers while a third was starting, and the pool rightly waited.

**The cost.** That refusal also comes if the deleted runs had no snapshots. `leave` of an upgraded server that has such files still fails while too few others are upgraded to take them, and now says so. A leader of 0.6 guards none of this.
