# A particle that flew past a tiny external point mass paused a sound run

**Found by.** An independent tester of the fixes (a model). It came with [the rule for sharp cores](sharp-external-cores-misjudged-the-step.md), before any release.

**How it showed.** `plummer:n=20000 --external plummer:mass=1e-3,scale=1e-6` paused at step 9. Release 0.6 ran 200 steps, and kept the energy to a few parts in 100,000.
A point mass of 4e-4 also made the default step of a satellite on a radial orbit twelve times shorter.

**The cause.** The rule gave 200 steps to a circular orbit at the particle's distance, however fast the particle was. By our estimate, the one at step 9 was deflected by under a degree.

**The fix.** For a sharp core, the distance counts as no less than v²/a, the radius to which the core bends the path. That changes nothing on a circular orbit, and otherwise allows a kick of 3% of the speed.
The advised step uses the lower of the speeds before and after the kick, and the default uses that of the body's fall.

**What stays.** A run with a default step still pauses if such a core changes a particle's velocity by over an eighth in one kick. The default of a radial orbit is still that of its pericentre, so it can be far under the first advised step.

**The tests.** `test_particles_that_fly_past_a_small_point_mass_do_not_pause_the_run` and the test after it, in `tests/cli/test_judging_time_steps.py`.

**The cost.** A few more multiplications for each particle, in runs with such a core.
