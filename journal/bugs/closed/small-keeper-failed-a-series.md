# One small server made series fail for good

**Found by.** An independent tester of the fixes (a model).

**How it showed.** In a pool with one server of 190 MB, two of nine series of `bound` failed with "ask a server that has more".

**The cause.** Our new account of answers' memory refuses what one server cannot hold. But the pool chooses a series' server, and a 413 ends a series.

**The fix.** Such a row is computed all the same, with no other large answer beside it.

**The test.** `test_a_series_does_not_fail_for_its_keepers_memory` in `tests/cluster/test_answers_of_a_small_server.py`.

**The cost.** That server can then [pass its `--memory`](../open/server-can-run-out-of-memory.md), as in 0.6. Choosing keepers by their memory too would end that.
