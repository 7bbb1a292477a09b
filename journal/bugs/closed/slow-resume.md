# A folder with many kept steps took minutes to resume

**Found by.** An independent review of 951aeee.

**How it showed.** In an independent review, `driftwell run` had not resumed a folder with 23,000 kept steps after a minute of CPU time.

**The cause.** For each held step, it went through every version of every run in every store.

**The fix.** A store looks up the versions of a run, or of some of its steps, in its sorted catalog.

**The test.** `StoppedPool.LookingUpAStepDoesNotGoThroughAllOthers`.

**The cost.** None.
