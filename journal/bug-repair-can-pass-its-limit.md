# Repair can take a crowded disk beyond 85%

**Found by.** The simulator, in three of the first ten seeds of `loss-among-crowded-disks`. Nobody has tried it on real processes.

**How it shows.** A paused run has three servers, whose disks are 70% full and hold only a few megabytes. One server dies. Repair should stop at 75%, but takes another
disk beyond 85%, where it gets no new steps. Nothing is lost.

**One cause is fixed.** The plan counted 41 bytes for each particle of a copy, but the store adds a header block and fills up the last block. For a slice of a hundred particles
that is three times as much. The plan now counts whole blocks, and seeds 6 and 9 pass. The two tests of room in `src/cluster/repair/repair_plan_test.cpp` use those sizes.

**Seed 5 still fails** with "repair fills a disk", at the same moment as before. The cause is not proven. The copies go on through three inventories, each of which brings a fresh report of the disk.
That report leaves out the store's floor and what it is about to free (`StoreWorker::disk_report`), while the situation counts every byte. So the report may lag, or the situation may count room that would be given back.

**The test.** `test_repair_fills_no_crowded_disk` in `tests/known_issues/test_failing_seeds.py`.
