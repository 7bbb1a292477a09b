# A server had too many peers when the leader's lab failed in a pool of 600

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it showed.** The limit is 128, and `driftwell_sim --drill --servers 600` had shown 193. With `--particles 30 --only "leader's lab is cut" --seed 2` it showed 143.

**Cause.** We noted which packet opened each link. Up to 71 of one server's links were opened within 3 s, all by replies to its own probes.
It had been left out, and had probed through two forwarders. A probe left no return route, so each second forwarder knew no way back, and dialled it.
[The earlier guesses](../../decisions/one-network-layer.md) had named a packet for a server that is not working, but not which one.

**Fix.** A forwarded probe now leaves a return route like any packet. If it only tries out a detour, its reply names the way by which it came.

**Test.** `AServerThatIsLeftOutIsNotDialledByThoseWhoPassOnItsProbes`. That drill now passes with 106 peers. The two other faults of the leader's lab passed with 96 and 76, but were run only with a first form of the fix.

**Cost.** None is known. [A mass enrolment under a run](../open/too-many-peers-in-a-mass-enrolment.md) still passes the limit, for another reason.
