# Removing two silent servers could take a step that had just been shown

**Found by.** A reviewer (a model), by reading the code and the guides. A tester's one trial did not show it.

**How it showed.** A server that was silent for 3 s counted as down, and its removal gave up its copies of recent steps. If the other holder went in the same way, such a step was gone within its 30 s, although both servers might only have been paused.

**The cause.** No inventory covers recent steps, and each removal counted on the other copy.

**The fix.** The leader remembers since when each server has been absent, also after its removal. If two went within 45 s, an unforced removal waits until the steps from before the first of them have expired. A server that wakes meanwhile takes part again. A new leader assumes that the last removal has just happened. A removal also waits while the newest step of a side run is being recomputed, as it did for the active run.

**The test.** `TheSecondOfTwoSilentServersIsRemovedOnlyOnceTheirRecentStepsHaveExpired` in `src/cluster/repair/departures_test.cpp`. The wait for a side run has no test.

**The cost.** Such a removal takes up to 45 s longer.
