# `submit` was refused by the old size of a resting server's disk

**Found by.** The simulator, with seed 5303765 at a412eb5d.

**How it showed.** A second after all disks had room again, a submission was refused: "the pool has 0 MB for it".

**The cause.** No lab counts for more than all others together. The second lab's only member had reported a tiny disk, and then rested because that disk had failed.
Each of its requests to join told the new size. But the leader took reports only from the servers of its epoch.

**A wrong guess.** We first blamed the reserve of eight steps. But the pool counted about 20 kB in all, and the seed passes with that reserve.

**The fix.** The leader also takes the report of a member that is left out.

**It was undone once,** because the first full run with it met [an endless wait for room](../open/run-can-wait-for-room-for-ever.md). That proved to have other causes. The first commit was lost, so the fix and its test were written again from this entry.

**The test.** `driftwell_sim --staged enlarged-while-resting`, which catches the planted bug `resting-disk-keeps-its-size`.

**The cost.** None is known. A server that is down still counts with the largest size that the leader has seen.
