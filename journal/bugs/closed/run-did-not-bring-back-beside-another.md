# `run --run ID` did not bring back a replaced run beside another

**Found by.** An independent tester of the operator's tools (a model), in 0b7dbf46.

**How it showed.** It said that the pool has no run of that name.

**The cause.** It looked for a replaced run only if the pool had no other.

**The fix.** It always looks.

**The test.** `test_run_brings_back_a_replaced_run_beside_another` in `tests/cluster/test_resuming_with_other_runs.py`.

**The cost.** None.
