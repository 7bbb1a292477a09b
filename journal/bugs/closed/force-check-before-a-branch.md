# `force-check` blamed sound forces in the step before a branch

**Found by.** An independent tester of the physics (a model).

**How it showed.** Asked through a branch with other `--substeps`, that step had a median error of 0.4 to 3. Through the parent it had 8e-5.

**The cause.** Our new check of substeps took the physics of the next step's run. But the parent computed that step.

**The fix.** It takes the physics of the run that has the step itself.

**The test.** `test_the_step_before_a_branch_is_checked_with_its_parents_substeps` in `tests/cluster/test_watch_forces.py`.

**The cost.** None.
