# `verify` refused the true input of a branch that changed the grid at step 0

**Found by.** An independent review of 951aeee.

**How it showed.** After `submit --branch 0` with a much smaller softening, `verify` said that the run's own input was
none of the record's steps.

**Cause.** It looked only in `digests`, which has that step on the new grid.

**Fix.** It also accepts a `digest_on_old_grid`, at any step, and changes the grid from there.

**Test.** `test_a_branch_onto_another_grid_is_verified_from_the_old_grid` in `tests/cluster/test_true_successes.py`.

**Cost.** None.
