# A second removal during the leader's handover stopped the run

**Found by.** The simulator, in seed 51443 of ede7069.

**How it showed.** The leader was being removed, and another server's removal was ordered just as it began to hand over. No step was committed after that, and neither removal ended.

**The cause.** A leader that hands over first stops planning steps, which lasts for the rest of the epoch. The new order made it [stay to go last](removals-begin-again.md), so it never stepped down, and nothing ended the epoch.
The other server needed further steps to hand over its slices, so each waited for the other.

**The fix.** A handover that stops the steps also winds the epoch down. If the leader stays after all, for whatever reason, it opens a new epoch once the steps have settled.

**The test.** The simulator's `removal-during-a-handover`. Without the fix, each of its ten seeds fails. Seed 51443 passes with it.

**The cost.** One more epoch in that case.
