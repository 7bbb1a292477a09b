# Old disks in two labs took the pool back

**Found by.** An independent review of 951aeee.

**How it showed.** Of five servers, three committed step 40 and an uploaded run. Two of them returned on restored folders while the third was down. Within a
second the pool showed step 20, and gave a final 404 for both. The third server then refused the leader, and the guide said to empty its folder.

**The cause.** The rule for a quorum doubted the restarted servers of only one lab at a time.

**The fix.** A server that has not caught up since it started proves nothing, in whatever lab, unless every member is present (`quorum.h`). The pool
names the servers that it waits for. A note beside the credentials would have shortened the wait, but it is as old as the machine, so no commit rests on one.

**The tests.** `test_old_disks_in_two_labs_wait_for_the_one_sound_disk`, `QuorumTest`, and the simulator's `old-disks-in-two-labs`. Its storms now put old disks
in any labs. The planted bug `only-one-lab-doubted` is the old rule.

**The cost.** Availability. Once half of the members or more have restarted together, the pool needs all of them, or `trust-disks`. Before, it needed three of three,
four of five, or 315 of 600 in 40 equal labs. So one machine that does not survive a power cut of the whole pool now means a wait for the operator.

Five servers on one machine were killed together, and timed from their start until they answered for the pool again:

| Servers that return | Before | Now |
|---|---|---|
| All five, in five tries | 0.4 to 0.5 s | 0.4 s |
| Four, in one try | 0.4 s | They wait. `trust-disks` then took 0.5 s |

Such a quorum is also asked twice, so that no promise counts which a restart has undone meanwhile. That costs one round trip, and no test stages it.
