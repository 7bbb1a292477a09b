# `centres` listed a galaxy twice

**Found by.** A tester of [tracked systems](../../decisions/tracked-systems.md) (a model).

**How it showed.** In 1 step of 25, `centres?count=3` of two numbered galaxies lists the host twice, 0.013 apart with radii of 2. It does not without galaxy numbers.

**The cause.** In a flat core, two samples put the middle in different places. So the galaxy seemed to have no centre, and was added as a diffuse one without being compared with the peaks.

**The fix.** Each peak knows the labels that make it, and a label is not added if its middle and one of its own peaks share either sphere.

**What failed.** Dropping an added centre near any peak lost a satellite that is as wide as its host.

**The test.** `test_centres_lists_each_galaxy_once` in `tests/cluster/test_places_and_velocities.py`.
