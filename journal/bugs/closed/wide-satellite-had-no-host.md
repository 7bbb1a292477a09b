# A bound satellite on a wide orbit had no host

**Found by.** An independent tester of the contents of answers (a model), in 0b7dbf46.

**How it showed.** A satellite on a circular orbit beyond its host's outermost particle had the host 0.

**The cause.** A host had to have a density at the satellite's place.

**The fix.** If no group has, the host is the heavier group with the strongest tide among those to which the satellite is bound, with their reduced mass.

**The test.** `test_a_satellite_beyond_its_hosts_particles_has_that_host_if_it_is_bound` in `tests/cluster/test_unequal_particles.py`. Its bound case fails on 0b7dbf46.

**The cost.** None. On a parabolic orbit, noise decides whether the two count as bound.
