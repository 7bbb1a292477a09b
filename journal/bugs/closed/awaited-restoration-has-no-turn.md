# A run stood still while other lost steps were restored before its own

**Replaced.** Replays [now compute beside the run](../../decisions/runs-side-by-side.md), so the turns that this entry describes are gone.

**Found by.** An independent tester's check of the promises, in the campaign with seed 306.

**How it showed.** A run's newest step was lost, and the run made no step for 115 s. The replay of that step had no turn for 74 s, while about 16 others ran.

**The cause.** The choice among restoring replays went by their lengths and ages alone.

**The fix.** A replay that restores the newest step of a run that wants to go on comes before the other restoring replays.

**The test.** `ReplayListTest.TheRestorationForWhichARunWaitsGoesFirst`.

**The cost.** Other lost steps come back that much later.
