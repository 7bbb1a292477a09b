# Short restorations held back a long one

**Replaced.** Replays [now compute beside the run](../../decisions/runs-side-by-side.md), so the turns that this entry describes are gone.

**Found by.** An independent tester's check of the promises, in the campaign with seed 306.

**How it showed.** 45 lost kept steps were not back within 120 s. Their replay had 679 steps to compute, and made none for 38 s while about 20 short replays came and went.

**The cause.** Among the replays that restore lost steps, the one that could finish soonest always had the next turn.

**The fix.** The time that each still needs is divided by its age, and the lowest goes first. A short replay still passes a long one, but not for ever.

**The test.** `ReplayListTest.ShortRestorationsCannotHoldBackALongOne`.

**The cost.** A short restoration may wait for a turn of a long one, which lasts up to 15 s.
