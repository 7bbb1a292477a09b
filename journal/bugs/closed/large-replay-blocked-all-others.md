# A replay that could not fit blocked all others

**Found by.** An independent tester (a model), in two of two pools.

**How it showed.** A run had needed the memory of a guest, which then left. One researcher asked for a step of that run. Another's replay and series of a small run then answered 503 for as long as anyone waited, in an idle pool with no alert.

**Cause.** Only the most urgent and the oldest replay of each purpose may advance, and they were chosen before memory was looked at. The large one was both.
By reading, the replays for the lost steps of such a run could likewise take all of the places for restoring.

**Fix.** A replay that does not fit by itself is left out of the queue, and one alert for each such run says what it lacks. Restoring replays that wait for memory are counted apart from those that can advance.

**What remains.** The progress of such a replay still gives the time that its steps would take, and only the alert says that it waits. It also still counts against the pool's 64 replays, and against its token's.

**Cost.** At each review the leader adds up the servers' memory once for each run that is being replayed, in place of once for each chosen replay.

**Test.** `tests/cluster/test_waiting_for_memory.py`, `ReplayListTest.AReplayThatCannotFitKeepsNoOtherWaiting` and `ReplayListTest.TheLostStepsOfARunThatCannotFitLeaveThePlacesToOthers`.
