# The whole pool hung while it recomputed a lost newest step

**Found by.** An independent tester's check of the promises, in the campaign with seed 213.

**How it showed.** An epoch that had four steps to recompute never ended. Pausing the run did not free the pool, and no other run or replay had a turn.

**The cause.** One of those steps was a kept one. As soon as it was whole, repair saw that it had spare copies on tight disks, and had them dropped. The next step of the recomputation needed one of them, and waited for it for ever. We worked this out from the logs, and the simulator then showed the same hang.

**The fix.** Repair drops no copy of the step that the epoch has stored last, nor of any later one. It already spared the step from which the epoch starts.

**The test.** `driftwell_sim --staged recomputing-on-tight-disks`. Without the fix it fails on six of ten seeds.

**The cost.** A few spare copies stay until the recomputation has passed them.
