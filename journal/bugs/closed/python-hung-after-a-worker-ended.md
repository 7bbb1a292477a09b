# Ending a forked worker could hang every later query

**Found by.** An independent tester of the clients (a model).

**How it showed.** After workers had been ended by `terminate()`, the parent's next query hung, even with `progress=False`.

**The cause.** Every answer makes a tqdm bar, and tqdm shares its lock between forked processes.

**The fix.** The package's bars have a lock for each process.

**The test.** `test_a_worker_that_ends_within_a_progress_bar_blocks_nobody` in `tests/python/test_what_is_asked.py`.

**The cost.** The bars of several processes may write over each other.
