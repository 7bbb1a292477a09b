# Forked Python workers got each other's answers

**Found by.** An independent tester of the clients.

**How it showed.** In a `multiprocessing.Pool`, `run.at(5).sums()` gave the answer for step 7, with no error.

**The cause.** A forked child inherited its parent's open connection. All workers wrote to that one socket, and each read whichever answer came next.

**The fix.** A connection belongs to the process that made it, and any other makes its own. A child also gets new locks, since a thread of its parent may have held one.

**The test.** `test_forked_workers_get_their_own_answers` in `tests/python/test_live.py`. It fails without the fix.

**The cost.** None.
