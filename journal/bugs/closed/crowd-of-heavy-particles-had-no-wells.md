# The potential lacked the wells of a crowd of heavy particles

**Found by.** A measurement while [tiles](../../decisions/energy-and-the-sky.md#tiles) were built. Release 0.8 has the fault.

**How it showed.** With over 65,536 heavy particles of one softening among light ones, the quantities `potential` and `energy` were up to 10% too shallow beside one of them.

**The cause.** The model of the mass gave a cloud of its own only to the heaviest 65,536 particles of each softening, and smoothed the wells of the rest away.

**The fix.** Every leaf whose cloud could hide a well of 0.4% is fetched, and the particles in and around it get [corrections](../../decisions/energy-and-the-sky.md#corrections) from its true potential. No count limits that.

The first form of the fix dropped `missing_well` from the answers, which a program for release 0.8 may read. It is back, as the greatest share that one well can still lack after the corrections.

**The cost.** 6.6 CPU seconds in place of 3.4 for 100,000 heavy and 100,000 light particles. `merger` with a million particles or more takes up to a sixth longer.

**The tests.** `test_no_well_is_missing_however_many_particles_there_are` and `test_missing_well_bounds_what_the_neighbours_of_a_crowd_lack`, in `tests/cluster/test_potentials_beside_heavy_particles.py`.
