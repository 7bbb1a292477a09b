# The test of forked workers failed once

All four children of `test_forked_workers_get_their_own_answers` ended with status 1 at 30f5a0b1, and printed nothing. A wrong answer would have printed a traceback.

**The likely cause is not ours, but that is not proven.** In Python 3.11.2, a child of `multiprocessing` ends in just this way if it was forked from a thread that `threading` did not start. We reproduced that with a child that does nothing.
A worker of pytest-xdist may run its tests on such a thread. We have no record of whether this one did.

The test now forks from a `threading.Thread`, which avoids that. That thread first opens a connection for the children to inherit, and the assertions are the same.

We later looked for that thread in 272 tests under pytest-xdist, 192 of them on crowded cores. All ran on the main thread, so the cause is still not proven.
