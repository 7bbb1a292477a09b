# `submit` was refused by the old size of a resting server's disk

**This is open again, and has no test.** The fix below, 5374b01d, was undone with its test. In the first full run with it, a pool on full disks never reached step 91 (`test_no_room_to_recompute.py`). We suspected this fix, and did not prove it.

**Found by.** The simulator, with seed 5303765 at a412eb5d.

**How it showed.** A second after all disks had room again, a submission was refused: "the pool has 0 MB for it".

**The cause.** No lab counts for more than all others together. The second lab's only member had reported a tiny disk, and then rested because that disk had failed.
Each of its requests to join told the new size. But the leader took reports only from the servers of its epoch.

**A wrong guess.** We first blamed the reserve of eight steps. But the pool counted about 20 kB in all, and the seed passes with that reserve.

**The fix.** The leader also takes the report of a member that is left out.

**The test.** `driftwell_sim --staged enlarged-while-resting`. Without the fix, ten of ten seeds fail with the same message. Seed 5303765 now has its submission accepted at the instant at which it was refused.

**The cost.** None is known. A server that is down still counts with the largest size that the leader has seen.
