# `resume --steps` succeeded, and the run went beyond that step

**Found by.** An independent tester of the operator's tools.

**How it showed.** A run at step 2 was told to end at step 4, and ended at step 8.

**The cause.** The command compared the new last step with the newest committed one. Several further steps were under way, and were committed all the same.

**The fix.** The leader refuses a last step that lies before one which is done or under way, and names that one.

**The test.** `test_a_run_ends_exactly_at_a_last_step_that_was_accepted` in `tests/cluster/test_true_successes.py`. It fails with release 0.2.0.

**The cost.** An advancing run cannot be told to end within its next few steps. `pause` still works at once.
