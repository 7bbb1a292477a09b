# Python lost a pinned step during one long call

**Found by.** An independent tester of the clients.

**How it showed.** Inside `with run.pin() as step:`, a call of compiled code kept the interpreter's lock for 100 s. The next query raised `StepGone`.

**Cause.** A thread renews a pin of 60 s, and cannot run while the lock is held, or while the process is suspended.

**Fix.** If the step has gone, the query has it recomputed, with the same bits. The thread then pins it again.

**Test.** `test_a_step_whose_pin_ran_out_is_recomputed` in `tests/python/test_client.py`.
