# `run --ic` erased a working pool when a server exited

**Found by.** An independent tester of the operator's tools.

**How it showed.** The operator deleted the first run while its model was still being made, and submitted another. When a server later
exited with an error, `run` said that it could not start, and emptied the whole folder, with every run in it.

**Cause.** `run` removes a new folder if the pool fails to start. It took the start to be over only when the run that it follows had shown a
step, and that run never did.

**Fix.** The start is over as soon as a server has answered for the pool. After that, an exit is only reported.

**Test.** `test_a_server_that_gives_up_does_not_erase_a_pool_whose_first_run_never_began` in `tests/cluster/test_nothing_is_destroyed.py`.
It was seen to fail without the fix.
