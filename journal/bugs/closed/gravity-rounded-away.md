# Gravity was rounded away once a system spread out, and `--forces` hid it

**Found by.** An independent review of 951aeee.

**How it showed.** An independent review measured the forces from the change of the velocities. A sphere of 100,000
particles that had grown 34-fold had 29 times the error allowed, while `--forces` showed a good figure. Three restarts, each
with a tenth of the time step, gave 14 times.

**Cause.** The velocity unit was 2^-14 of the weakest kick at step 0, whatever the accuracy, and finer only for small runs.
A restart kept the grid if the physics was within 16-fold of the last export's, so the factors multiplied. `--forces` left
out the rounding to the grid, and nothing watched it.

**Fix.**

- Physics version 6 gives every run the finer unit, scaled with the accuracy. A system can then spread about 1,000-fold.
  Versions 4 and 5 keep their grids and their bits.
- A kept grid carries the physics that it was chosen for (`Physics::grid_basis`), and the 16-fold rule compares with that.
- Every step of every version counts the kicks that were too coarse. Over 0.1% of them gives a warning and an alert, since
  the accuracy is promised up to the 99.9th percentile.
  `--new-grid` then goes on from a snapshot or a branch with a new grid.
- `--forces` reports the kick that is applied.

No 64-bit grid can hold the kick of an outlier at 1e14 softening lengths beside the speeds of the rest. `--forces` now
shows that its kick is zero. An input with over 0.1% of its particles that far out [is refused](far-outliers-get-no-kick.md).

**Test.** `tests/cli/test_applied_forces.py`, and `test_a_pool_tells_of_an_outgrown_grid_and_a_branch_gets_a_new_one` in
`tests/cluster/test_true_successes.py`.

**Cost.** These are the bytes a particle with 200,000 particles. Runs of under 100,000 already had the finer unit.

| | Version 5 | Version 6 |
|---|---|---|
| One copy of step 0 of `merger` | 22.3 | 28.3 |
| One copy of step 0 of `galaxy` | 23.5 | 29.5 |
| Written for each later step of `merger`, both copies | 8.3 | 8.6 |

The diagnostics that servers send grew by 8 bytes. A commit has a new field, and so have a run's physics and a snapshot.
