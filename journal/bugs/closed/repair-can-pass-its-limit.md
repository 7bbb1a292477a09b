# Repair can take a crowded disk beyond 85%

**Found by.** The simulator, in three of the first ten seeds of `loss-among-crowded-disks`. Nobody has tried it on real processes.

**How it shows.** A paused run has three servers, whose disks are 70% full and hold only a few megabytes. One server dies. Repair should stop at 75%, but takes another
disk beyond 85%, where it gets no new steps. Nothing is lost.

**One cause is fixed.** The plan counted 41 bytes for each particle of a copy, but the store adds a header block and fills up the last block. For a slice of a hundred particles
that is three times as much. The plan now counts whole blocks, and seeds 6 and 9 pass. The two tests of room in `src/cluster/repair/repair_plan_test.cpp` use those sizes.

**The other cause.** A disk's report gave its use after the last collection of garbage. No collection follows a copy while the runs are at rest, so each inventory offered the same room again.

**The fix.** Whatever is stored in the background is added to that figure. Of the first 30 seeds, 8 failed before and none does now.

**The test.** `tests/cluster/test_repair_of_crowded_disks.py`.
