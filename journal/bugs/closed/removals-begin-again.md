# A removal began again when the leader was removed with it

**Replaced.** [A departure is now committed](../../decisions/committed-departures.md), which made the fix below needless.

**Found by.** The simulator. Its seed 1230 took 30 s of CPU time, of the 60 s that a seed is allowed, so a slow machine could have failed it.

**How it showed.** The leader and two other servers were removed at once. One of the removals took over 150 s in place of 50 s, and the simulator had to compute every step of that time. There was no storm of messages.

**The cause.** The leader handed over as soon as its own steps were copied. Its successor knew nothing of the other orders until they were repeated, and its first plan gave those servers new slices. They then had to wait once more for the recent steps to expire.

**The fix.** A leader that is being removed goes last, unless it is forced. Seed 1230 now takes 7 s. The simulator also uses oneTBB's allocator, which saved a fifth of that seed's time, and each campaign names its costliest seed.

**The test.** The simulator's `removed-leader-and-follower`. Without the fix, six of its first eight seeds failed.

**The cost.** The leader's removal waits for slower ones. A leader that dies or is only drained still makes the others' wait begin again.
