# The snapshots of a deleted run were lost in ordinary upkeep

**Found by.** An independent tester of storage (a model), and another who recorded what clients saw.

**How it showed.** A run was deleted, which leaves its snapshots. Two servers were then removed, or got new disks, one after the other. Every command succeeded, and a fifth to a half of each snapshot's particles were gone.

**The cause.** Repair and handover went through the runs of the cluster configuration, and a deleted run is not among them.

**The fix.** Servers name the runs of which they have a folder, and the leader looks after all of those. The receipts alone show whether such a snapshot is whole. A receipt names its pool, so that a pool does not copy the files of another that shares its folder.
The removal of a server that is down is refused if that server may have the last copy of such a file. It is also refused if a run has been deleted and the server's partner for copies is absent too, since no listing shows a small snapshot that lies on those two alone.

**The test.** `test_a_departure_leaves_two_copies_of_every_file`, `test_a_deleted_runs_files_are_copied_again_after_a_loss` and `test_a_server_that_is_down_is_not_removed_with_the_last_copy_of_a_deleted_runs_file` in tests/cluster/test_snapshots_stay_safe.py.

**The cost.** Every leader asks for the folders every ten seconds, and every departure waits for one listing. A server of 0.6 cannot list a deleted run's files, so they are looked after only once it has been upgraded. At first that silence also held up its `leave` for 20 s and made it fail, which a trial of an upgrade in turn showed. Now only its removal can be refused for that.
If such a file loses both copies at once, nothing can write it again, and [an alert](deleted-runs-loss-raised-no-alert.md) says so.
