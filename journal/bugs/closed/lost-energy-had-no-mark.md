# A pool had no mark for a time step that loses energy below four times the advised one

**Found by.** A review of the known limits.

**How it showed.** At three times the advised step, a small Plummer sphere heated itself by tens of percent. `evolve` and `run` printed a warning, but whoever used `submit` was not told.

**The cause.** The marks went only by the advised step, and came above four times that.

**The fix.** The leader compares each step's energy with the run's first, which the history always keeps. The first step that is off by over 2% becomes one of the run's `AccuracyMarks`, whatever the cause.
It is among the `accuracy_warnings` of the run and of the branches that share the step, and `driftwell status` prints it. It is no alert, since the pool is sound. An older run's record gets it from the commits that are left.

**The test.** `test_a_lost_energy_is_marked_at_three_times_the_advised_step` in `tests/cluster/test_marks_with_substeps.py`.

**The cost.** An optional field, and one more change of the configuration in such a run.

**What it misses.** Step 0 has no energy, so what is lost within the substeps of step 1 does not count. Each branch counts from its own first energy, since it may have other physics.
