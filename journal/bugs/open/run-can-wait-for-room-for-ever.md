# A run on full disks can wait for room for ever

**This bug is open in part.** The fix below does not act while a member is absent, nor for side runs.

**Found by.** One run of the full tests, in which a pool of `test_no_room_to_recompute.py` did not reach step 91 in 240 s.

**How it showed.** Half of the servers of an overfilled pool were lost. Two of the other three then stayed over 85% full, and the status said "too many disks are full" for good. Nothing was lost.

**A wrong guess.** We had blamed [a change to the planning of room](../closed/old-size-of-a-resting-disk.md), and undid it. The stall happens without it.

**How it was repeated.** About thirty real pools did not stall. Neither did six seeds of the same pool in the simulator, with its 187,500 particles.
But compaction runs on a thread of low priority, which a crowded machine starves. With that thread thirty times slower, three seeds of eight stalled, at steps 27, 95 and 101.
The failed test's folder is gone, so we cannot prove that it had the same cause.

**The causes.** Each time that a disk refuses a write, an epoch ends. What those epochs had left was freed only once the run advanced, and the run waited for that room.

1. Steps that were stored but never committed stayed, in a version for each epoch, since the hold on the recent steps has no end. They took a third of one disk.
2. So did the versions of the newest step that had lost to the committed one.
3. Compaction always began with the same slices. If their bases did not fit, it never tried smaller ones. Bases also shared files of a megabyte however small the disk was, and a file is deleted whole.
4. A full disk left short logs alone if a base would not be smaller. But their files also held dead records of other slices.

**The fix.**

1. In an epoch that takes no steps, the stores let go of all steps beyond the run's history.
2. In an epoch without a start, tight disks drop the other versions of the newest step once one version has its copies.
3. A full disk compacts its smallest slices first, and no shared file takes over a 64th of a disk.
4. A full disk compacts every log of the newest step.

| With the fixes | Seeds that stall, with 10,000 particles on disks of 1.3 MB |
|---|---|
| None | 6 of 6 |
| 1 | 6 of 6 |
| 1 and 3 | 2 of 12 |
| All | 0 of 40 |

With all four, none of the eight seeds at the full size stalls.

**What is left.** The first fix acts only while every member takes part. An election takes the longest history, so an absent member may bring back a commit that no other has, and that step would then be shown without its copies.
So such a pool may still wait until that member is back or removed. A side run's uncommitted steps are not let go.

**The cost.** After an epoch without steps, the few steps that were finished but not committed are computed again.

**A review** by a model that did not write the fix looked for a way in which it could delete a step that is later shown.
A store deletes nothing from its server's promise until the next commit, so the shortened holds cannot reach steps that the next epoch adopts or computes. And nobody joins an epoch that takes no steps, so its plan has only servers whose histories the leader has seen.

**The tests.** `driftwell_sim --staged overfilled-after-losses` catches the planted bug `dead-records-fill-the-disks` in one seed of four. That bug undoes all of the fix but the smaller files. Undoing only its first part stalled none of three seeds, so no test shows that part to be needed by itself. `tests/cluster/test_overfilled_pool.py` has the real pools. No test shows what is left.
