# A prepare round waited for the very lab whose links had ended the epoch

**Found by.** The simulator's drill with 80 servers.

**How it showed.** A lab lost 30% of its packets, and the gap was two steps and 5.3 s, where 5 s are promised. The prepare round took 3.8 s of that.

**The cause.** One of the lab's servers dropped out before the leader had blamed anyone, so the epoch ended with no suspects. The polls then used that lab's servers as relays, and waited for them up to their deadlines.

**The fix.** Whatever has ended an epoch, the prepare round suspects the lab that most of its reports of delays have in common.

**The tests.** `simulator_drill_in_groups`, and `HealthMonitorTest.ALabThatStallsIsNamedBeforeItIsRelieved`.

**The cost.** If that lab was sound, those of its servers that answer last join the epoch a moment later.
