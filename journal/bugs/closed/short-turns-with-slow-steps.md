# A short turn of slow steps paused the run for too long

**Replaced.** Replays [now compute beside the run](../../decisions/runs-side-by-side.md), so the turns that this entry describes are gone.

**Found by.** The simulator, with seed 4 of the staged situation `many-steps-restored`.

**How it showed.** While lost steps were restored, the run paused once for 3.71 s. A step took 0.78 s, so the bound was 3.56 s.

**The cause.** The leader plans the steps of a [short turn](long-turns-of-restoring-replays.md) ahead, and expected each to take the median time. Its margin was a fixed 0.3 s, but steps vary in proportion to their length. Here a turn got three steps, which took about 0.9 s each.

**The fix.** The leader allows 15% more for every step that the run would still have to wait for, including the run's own.

**The test.** The same seed fails without the fix. With it, the longest pause during the restoration is 3.02 s, and seeds 1 to 50 pass.

**The cost.** Some turns have one step fewer, so lost steps come back later. Seeds 1 to 10 took about 15% longer in all, from the first pin to the end of the simulation, and the worst took 37 s instead of 21 s.

**What remains.** The margin is an estimate. A step that is far slower than those before it can still pass the bound.
