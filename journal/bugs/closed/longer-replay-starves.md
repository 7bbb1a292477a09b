# Short replays held back a longer one for a minute

**Replaced.** Replays [now compute beside the run](../../decisions/runs-side-by-side.md), so the turns that this entry describes are gone.

**Found by.** An independent tester's check of the promises, in the campaign with seed 742.

**How it showed.** A step that a status had shown came only after 82 s, although its replay existed for most of that time.

**The cause.** Among the replays that restore nothing, the shortest always had the next turn, and clients kept adding short ones.

**The fix.** The time that a replay still needs is divided by its age, as it [already was for restoring ones](long-restoration-starves.md).

**The test.** `ReplayListTest.ShortReplaysCannotHoldBackALongerOne`. It was not run against the old code.

**The cost.** A short replay may wait for a turn of a longer one.
