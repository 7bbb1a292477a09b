# A replay failed at a spoiled step, though the step could be reached from the other side

**Found by.** An independent check of the promises.

**How it showed.** A faulty server spoiled a run's first steps and was barred. A client asked for a later step, which sound servers had computed. The replay started from step 0, came out with another digest, and failed each time.
A lost kept step in that place was never restored.

**The cause.** A replay starts from the nearest stored step. No sound server computes a spoiled step again with the same bits, so no replay gets across one. Going backward from a later step would have crossed none.

**The fix.** A replay that comes out with a wrong digest begins again from the nearest stored step on the other side. This does not depend on the faulty server having been caught. The second replay says so in its name, and
no nearer start takes its steps over. It fails if it is wrong too. A client's replay of step S can take at most S steps, since it counts up to that number. If the other side is further off, a restoring replay brings the step to it.
The alert about the first wrong digest stays with the run, until `pardon --all`.

**The tests.** `ReplayListTest.AClientsReplayGoesAroundASpoiledStep`, the case after it, and the two cases of `ManyLostStepsTest` about spoiled steps. They fail without the fix. The check's own script, with a faulty server among real processes, passes too.

**The cost.** A replay that cannot succeed computes both ways before it fails, and the second may be long. Where that is a restoring replay, it takes as much of the pool's time as one for a lost step, and the client's progress shows no steps meanwhile.

**What no replay can reach.** A step with spoiled ones on both sides, since the faulty bits exist nowhere else. While four restoring replays are under way, a client's replay that would need another fails, and can be asked for again later.
