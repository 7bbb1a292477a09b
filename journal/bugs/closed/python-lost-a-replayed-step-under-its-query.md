# A replayed step went under a slow query

**Found by.** An independent tester of the clients (a model).

**How it showed.** A server died 112 s into an answer of `run.at(step)`, and the next attempt raised `StepGone`.

**The cause.** The replay's pin lasts a minute, and the step was replayed only once.

**The fix.** If the step is gone and the pin may have run out, it is replayed again.

**The test.** `test_a_step_that_goes_under_a_slow_query_is_replayed_again` in `tests/python/test_slow_transfers.py`.

**The cost.** Such a query waits for a second replay.
