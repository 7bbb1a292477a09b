# A replay stops the live run if both do not fit in memory (open)

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it shows.** If the run takes over half of the pool's memory, [they take turns of 15 s](runs-side-by-side.md), and the run loses up to a third of its time. Any researcher can cause that.

**What was tried.** The first design let such a replay wait, and then no step ever came back while the run advanced. We weighed refusing it with the reason, and did not build that.
It would break the promise that every past step can be replayed, and a reader of owed steps could still stop the run.

**What is left to do.** Both promises hold only if `submit` reserves memory for a second copy, which halves the largest run, or if a replay can compute from the disk.

**The test.** `tests/known_issues/test_memory_is_short.py`, which is expected to fail.
