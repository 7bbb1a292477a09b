# A run that `submit` accepted stood still for good

**Found by.** An independent review of 951aeee.

**How it showed.** Three servers with `--disk 500MB` accepted a file of 3.3 million particles. The run stopped at step 44 with full disks, although nothing was kept or pinned.

**The cause.** A store left up to 20 changes in a log even on a very tight disk, and the log of a waiting run never got longer. `submit` counted two copies of the first step where a file gets three, no checkpoint, and nothing for the runs that waited for their turn. It also added up disks of any sizes, though each slice needs two machines. Lastly, servers that had fallen below 85% got no steps before 75%, even if no others could take them.

**The fix.** On a very tight disk the newest step is compacted once it takes one and a half bases. One function, `count_claims`, now counts what all runs and uploads take or are sure to take. `submit`, the number of kept steps and the room for readers start from it. A server below 85% gets steps again if the run cannot do without it.

That was not enough, as an independent review found. Slices share their log files, and a file is deleted whole. The slices with the smallest changes stayed below the limit, and so kept the changes of all the others on the disk, beside their new bases. Also, while one of three servers rests, the other two store the whole step. Now a very tight disk ends every log after six changes, and a disk that is five sixths full compacts whatever a base would shrink. A server that had to refuse a write rested for up to a minute, even when its disk had room again and the run waited for it. That rest now ends after four suspicion timeouts without a commit. Lastly, `submit` counts 4 MB on each server for the metadata log and the steps under way. The slack in its 41 bytes a particle had covered those, until physics version 6 made bases larger.

**The test.** `Store.AVeryTightDiskCompactsTheShortLogOfARunThatWaits`, `Store.AVeryTightDiskEndsTheLogsOfAllSlicesTogether`, `Store.AFullDiskKeepsNoLogThatABaseWouldShrink`, `StoreWorkerTest.ADiskThatHasRoomAgainDoesNotKeepAWaitingRunWaitingLongerEachTime`, `AdmissionTest`, two tests of `DiskPlannerTest`, and `test_the_largest_run_that_is_accepted_reaches_its_end`.

**What it cost.** A very tight disk writes a base about every seventh step instead of every twentieth, and a full one about every third. A run of 2,000 steps or more needs room for 9 or 10 copies of a step instead of 8, and a shorter one for 6 or 7. On disks of 44 MB the largest run is a seventh smaller, and on large ones hardly at all. A run that waits for its turn lowers the number of steps that the active one can keep.
