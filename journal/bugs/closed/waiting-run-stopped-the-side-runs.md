# A run that waited for memory stopped every side run

**Found by.** An independent tester (a model), in three of three pools.

**How it showed.** A run was too large for the pool, or became so when a server died. It took no memory, yet a side run of 1,000 particles stood still with the advice to pause a run. Pausing the large run changed nothing.

**Cause.** `choose_side_runs` always charged the active run's particles, even in an epoch in which that run takes no steps. So did the choice of a recheck's servers, and the decisions to spare or to relieve a server.

**Fix.** An active run that has found no step to start from takes no memory, for whatever reason it waits. It can go on only in a new epoch, which ends all stints, so it has its memory back before any side run is chosen again.

**Cost.** None.

**Test.** `tests/cluster/test_waiting_for_memory.py` and `ReplayListTest.AnActiveRunThatCannotGoOnTakesNoMemory`.
