# A run that `driftwell run` had resumed was deleted by its replacement

**Found by.** An independent tester of the operator's tools.

**How it showed.** The operator gave `submit --replace`, stopped the folder before the new run had a step, and went back with `run --dir DIR --run old`. The new run then had its turn, and the old one was deleted with all its steps.

**The cause.** `driftwell resume` withdraws a replacement, but `driftwell run` did not. It also signed every run anew, which erased the order that showed an earlier withdrawal.

**The fix.** `driftwell run` withdraws the replacement of the run that it resumes, and carries out earlier withdrawals before it signs.

**The test.** `test_resuming_the_old_run_withdraws_its_replacement` in `tests/cluster/test_operators_folders.py`.

**The cost.** None.
