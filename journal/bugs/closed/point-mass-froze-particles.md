# A point mass set velocities or kicks to zero

**Found by.** An independent review of 951aeee.

**How it showed.** With `--external plummer:mass=10,scale=1e-50`, a particle on a circle stood still. With the Sun and
`--softening 1e-6` au, a comet at 10,000 au got no kick. The status was 0.

**Cause.** The velocity grid gave up any amount of resolution to make room for a fall to the very centre.

**Fix.** In physics version 6 that room gives way to the resolution of the kicks, which are estimated by direct summation
over the heaviest particle and a sample. Both cases are now integrated rightly. If room for the top speed and for 256 times
an ordinary fall leaves the median kick unresolved, the input is refused. With at most 100 particles, every kick must be resolved.

**Test.** `test_an_orbit_round_an_external_point_mass`, `test_a_far_comet_is_kicked` and
`test_an_input_that_no_grid_can_serve_is_refused` in `tests/cli/test_applied_forces.py`.

**Cost.** In such an input, a particle that all but hits the point mass stops the run with a message. Before, it was flung away.
