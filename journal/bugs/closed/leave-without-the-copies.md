# `leave NAME` succeeded without leaving the promised copies

**Found by.** A reviewer (a model), by reading the code and the guides. A tester could not stage it, since its small disks had room after all.

**How it showed.** The command succeeded if no disk had room for the copies, if the server crashed or restarted meanwhile, or if its owner had stopped it before.

**The cause.** Every drain was treated as a restart, whoever had ordered it. Steps, snapshots and digests also had separate ideas of what is safe.

**The fix.** Each kind of data answers one question about a departing server: safe, copying or lacking (`src/cluster/consensus/handover.h`). An operator's drain waits and is refused as a removal is. It also starts afresh after the server's own wish to leave, and begins again if the server restarts before it is over. A server that has the only copy in a second lab is needed too.

**The test.** `src/cluster/repair/departures_test.cpp`, and `test_leave_makes_the_copies_of_a_server_that_its_owner_has_stopped` in `tests/cluster/test_honest_departures.py`. A first version refused the command after a restart of its server, which `tests/faults/departures.py` rightly forbids, as reading it showed. That campaign then ran three rounds with seed 1, and broke no promise.

**The cost.** `leave NAME` can now be refused. SIGTERM always stops a server.
