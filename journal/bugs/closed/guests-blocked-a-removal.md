# While guests worked, a dead server could not be removed

**Found by.** An independent tester of the core protocol (a model).

**How it showed.** A run kept every second step on four members and three guests. `remove` of a dead member still waited after 100 s, and ended within 2 s of a `pause`.

**The cause.** An absent server counted as needed for any promised step that was being copied. Each new kept step was, since copies on guests do not count.

**The fix.** The leader notes where each run's history ends when the server is known to be absent, and ignores later steps. Restored steps have old numbers, and first steps may have been uploaded long before, so both still count.

**The test.** `AnAbsentServerIsNotNeededForStepsFromAfterItWent` in `src/cluster/repair/departures_test.cpp`.
