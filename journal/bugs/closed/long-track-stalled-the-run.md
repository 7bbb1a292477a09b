# One track through many kept steps stalled every server

**Found by.** An independent tester of load (a model), in 0b7dbf46.

**How it showed.** During one `tracks?ids=1` of a run with 20,000 kept steps, another run fell from 102 to 18 steps a second, and epochs ended.

**The cause.** To locate one step, each server listed all of the run's versions on its loop. The cache of open slices also went through all of its entries for each new one.

**The fix.** The store is asked for that step alone. The cache keeps a running total, and goes through its entries only when that is over its limit.

**The test.** `QueryServiceTest.AStepOfATrackCostsNoMoreIfManyOthersAreStored`. With the old listing, the track costs 26 times as much among 100,000 steps. The cache's part has no test of its own.

**The cost.** None.

**The tester's case again.** On a build without optimisation and on shared cores, the track came after about 60 s, with no standstill and no new epoch. The other run still fell from 52 to 28 steps a second at worst, which is below four fifths.
