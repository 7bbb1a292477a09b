# A branch waited a minute for a restoration of twenty steps

**Replaced.** Replays [now compute beside the run](../../decisions/runs-side-by-side.md), so the turns that this entry describes are gone.

**Found by.** An independent check of the promises, in the campaign with seed 306.

**How it showed.** A branch was submitted from a step that had just been lost. The replay that was to restore that step had no turn for 61
s, while about forty others had theirs.

**Cause.** Two functions decided whether a run waits for a lost step. The one that begins replays counted a waiting branch, and the one that
gives out turns did not.

**Fix.** Both use `is_awaited`.

**Test.** `ReplayListTest.TheRestorationForWhichABranchWaitsGoesFirst`. It was seen to fail without the fix.
