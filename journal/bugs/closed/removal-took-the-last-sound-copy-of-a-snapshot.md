# The removal of a server that was down took the last sound copy of a snapshot

**Found by.** An independent tester of the fixes after release 0.6 (a model).

**How it showed.** One holder of a deleted run's file was down, and the other's copy was damaged. `remove` of the first succeeded without `--force`.
If the other copy had instead been deleted, and the snapshot had only that file, `remove` succeeded even for a living run, and the snapshot was never written again.

**The cause.** The handover asked the question that repair asks, whether a file is lost already, and a damaged copy made the answer yes. A receipt without its file made the snapshot pass for one that its owners had taken away.

**The fix.** A silent server is not removed while any listed snapshot that cannot be written again is less than whole. Nor is it while one of its partners has the only listed receipt of a file that has gone.

**The test.** `test_a_copy_that_could_not_serve_excuses_no_removal` in tests/cluster/test_last_copies_of_snapshots.py. `test_a_snapshot_that_was_taken_away_holds_up_no_removal` is its control.

**The cost.** The pool cannot tell what a silent server has. So the remains of a deleted run's snapshot that was never whole make every removal of a server that is down need `--force`, until they are taken away with their receipts. A lone receipt does that for its server's partners.
