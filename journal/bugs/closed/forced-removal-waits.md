# `revoke` and `remove --force` waited for a recomputation

**Found by.** An independent review of 951aeee.

**How it showed.** A hostile leader had committed step 2^40, and the pool had begun to recompute it. `revoke lab` then said for ever that 0 bytes were left to copy. An honest
`remove --force` waited for the whole of any recomputation in the same way.

**The cause.** The leader held back every removal while steps were recomputed, since an absent server may have a copy of the newest. But `--force` gives up just those copies.

**The fix.** A forced removal never waits for a recomputation. A removal without `--force` still does, and the command now prints what the run waits for.

**The test.** `driftwell_sim --staged forced-removal`.

**The cost.** None.
