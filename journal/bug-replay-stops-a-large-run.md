# A replay stops the live run if both do not fit in memory (open)

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it shows.** If the run takes over half of the pool's memory, [they take turns of 15 s](runs-side-by-side.md), and the run loses up to a third of its time. Any researcher can cause that.

**What is left to do.** No fix was tried. Memory should be lent only for promised steps, and other replays refused with the reason.

**The test.** None yet.
