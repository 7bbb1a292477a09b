# Point masses on one point got a wrong potential

**Found by.** An independent review of the first fixes.

**How it showed.** Two particles on one point, with `--softening 1e-12`, got a potential that was thousands of times too
shallow. So was the total energy. The forces were right.

**Cause.** Point masses get a position grid that is coarser than their softening, for the sake of its range. No kernel is
narrower than one unit of that grid, and the potential of coincident particles depends on the kernel's width alone.

**Fix.** In physics version 6, a file whose softening is finer than its grid is searched for particles that share a point
of the grid. If it has any, and not all of them are massless, the grid is made as fine as the softening. If the input then
does not fit, it is refused with the reason. Older versions keep their grids. Particles that only meet later in a run
are still resolved to one unit of the grid, as the note at the start of such a run says.

**Test.** `test_point_masses_on_one_point_get_their_potential_or_are_refused` in `tests/cli/test_applied_forces.py`.

**Cost.** A file of point masses is read once more. One with coincident particles has room for about 4e18 softening lengths,
which may be less than it had, and a particle that goes farther stops the run.
