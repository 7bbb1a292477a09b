# Restoring replays computed the same stretch several times

**Found by.** An independent tester's check of the promises, in the campaigns with seeds 306 and 213.

**How it showed.** Six replays had 1,900 steps left to compute in a run of 1,400, and the lost steps that they had passed were still unreadable. On small disks the steps came back one at a time, every 3 to 4 s.

**The cause.** A replay stored its steps only at its end, and its list was fixed when it began. Each step that a client read got a further replay, which passed the other lost steps without restoring them. A client's own replay did the same. On tight disks a replay took only one step.

**The fix.** A step is stored again as soon as its replay has reached it with the right digest. After each inventory, every lost step goes to the replay that will reach it first, and a replay is lengthened or shortened to fit its list.
A new one begins only where no other is ahead of it. A client's replay waits for a lost step on its way, and starts again from there. Steps in demand are restored first. The length of a list follows the room that is really free.
This replaces the separate rules for awaited steps, for read steps, and for one replay in each run.

**The test.** `ManyLostStepsTest` in `replay_list_test.cpp`, and `driftwell_sim --staged many-steps-restored`. Neither was run against the old code.

**The cost.** Up to 16 replays may restore steps at once, where there were 8. On tight disks it is still 8. No format has changed. [The campaign with seed 306 still misses its limit](../open/many-lost-steps-come-back-slowly.md).
