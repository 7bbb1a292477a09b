# A replay stops the live run if both do not fit in memory (open)

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it shows.** If the run takes over half of the pool's memory, [they take turns of 15 s](../../decisions/runs-side-by-side.md), and the run loses up to a third of its time. Any researcher can cause that.

**What was tried.** The first design let such a replay wait, and then no step ever came back while the run advanced.

We then built a refusal: the leader turned a client's replay down if it did not fit beside the advancing run, and lent memory only for the pool's own replays. In the test below, `query replay` then ended with a 429, since 275 MiB were needed and the pool had 206.
That would last as long as the run, so it breaks the promise that every past step can be replayed (P75), and programs that work with release 0.6. A reader of owed steps could still stop the run. The change was undone.

**What is left to do.** With memory for one copy, either the run stands still or the replay never works. `submit` could reserve memory for a second copy, but that halves the largest run, against P196.
So all three promises hold only if a replay can compute from the disk, which would be a new way to take a step.

**The test.** `tests/known_issues/test_no_memory_for_a_replay.py`, which is expected to fail.
