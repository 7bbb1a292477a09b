# A returning server stayed out for as long as a suite of short runs lasted

**Found by.** An independent tester of the fix that fetches runs in pieces (a model), in three of three trials.

**How it showed.** A server was paused while 500 short runs were submitted. It then answered 503 and counted as down, until a long run was at work.

**The cause.** A server that lacks many runs or commits is left out of a new epoch, and learnt that it must fetch them only by asking to join. It asks a while after the last prepare round, and each short run began another.

**The fix.** The leader tells every such server at the start of each epoch. Before, it told only those that it could not do without.

**The cost.** One datagram for each such server and epoch.

**The test.** `tests/cluster/test_return_during_a_suite.py`.
