# Repair can take a crowded disk beyond 85%

**Found by.** The simulator, in three of the first ten seeds of `loss-among-crowded-disks`. Nobody has tried it on real processes.

**How it shows.** A paused run has three servers, whose disks are 70% full and hold only a few megabytes. One server dies. Repair should stop at 75%, but takes another
disk beyond 85%, where it gets no new steps. Nothing is lost.

**One cause is fixed.** The plan counted 41 bytes for each particle of a copy, but the store adds a header block and fills up the last block. For a slice of a hundred particles
that is three times as much. The plan now counts whole blocks, and seeds 6 and 9 pass. The two tests of room in `src/cluster/repair/repair_plan_test.cpp` use those sizes.

**Seed 5 still fails** with "repair fills a disk", at the same moment as before. The cause is not proven. By reading, the leader learns how full a disk is when its server
acknowledges an append, which is rare in a paused pool. Each new plan may then forget the copies that the last one has made. The next thing to try is a fresh report of the disk with each inventory.

**The test.** `test_repair_fills_no_crowded_disk` in `tests/known_issues/test_failing_seeds.py`.
