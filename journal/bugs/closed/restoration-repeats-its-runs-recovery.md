# A restoring replay computed the same stretch as its run

**Found by.** A developer (a model), in the logs of [the campaign with seed 306](../open/many-lost-steps-come-back-slowly.md).

**How it showed.** A run had lost its newest step, 717, and was paused and resumed while it recomputed that. It then went on from step 503 while a replay went on from 507, on half of the cores. Neither arrived within two minutes.

**The cause.** No replay begins for a run that is recovering. But one that had begun during a pause was not ended afterwards.

**The fix.** A replay gives up the steps that its run will store on its way, unless a client has asked for one and is following its progress.

**The test.** `ReplayListTest.NoRestorationRepeatsTheStretchThatItsResumedRunIsRecomputing`.

**The cost.** What the replay had computed since its last stored step is lost.
