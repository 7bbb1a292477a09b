# `accept-loss` did not let older folders go on

**Found by.** An independent tester of the operator's tools (a model), in 0b7dbf46.

**How it showed.** If a step had been committed since the backup, the resume was still refused, and asked for the removal of `steps.jsonl`.

**The cause.** Only one of the two checks looked at that file.

**The fix.** Both do. The logs of steps are then cut back to what the folders have.

**The test.** `test_accept_loss_lets_older_folders_go_on` in `tests/cluster/test_resuming_with_other_runs.py`.

**The cost.** None.
