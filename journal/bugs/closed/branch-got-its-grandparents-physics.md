# A branch got its grandparent's physics

**Found by.** An independent tester of the operator's tools (a model), in 0b7dbf46.

**How it showed.** A run with a softening of 0.3 was branched at a step that it had inherited. The branch had the grandparent's 0.94, with no word.

**The cause.** The settings came from the named run, but the physics from the run that had computed the step.

**The fix.** Whatever physics and units the named run has otherwise are taken as if they had been given as flags.

**The test.** `test_a_branch_has_the_physics_of_the_run_that_it_names` in `tests/cluster/test_resuming_with_other_runs.py`.

**The cost.** A script that relied on the old result must name the older run with `--run`.
