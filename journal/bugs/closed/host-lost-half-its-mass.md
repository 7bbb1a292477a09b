# A host lost over half of its mass to nobody

**Found by.** An independent tester of the contents of answers (a model), in 0b7dbf46.

**How it showed.** A halo of the mass 80 had a satellite with ten times its particles. The catalogue gave it 34, and the satellite had no host.

**The cause.** A model's densities end at the first bin of energy with under three of its own particles. Bins were filled by count, so the satellite's particles filled one. The samples and the frames of the fits went by count too.

**The fix.** `dynamics/weights.h` has one rule: a particle counts by its mass, up to a 2,000th of the system's. Bins of energy, and the frames of both the fits and the unbinding, follow it.
The samples of the search and of the fits favour heavy particles. A group may stand out from its host by mass as well as by count.

**The test.** `test_a_host_and_its_satellite_have_their_masses` in `tests/cluster/test_unequal_particles.py`. Two of its three cases fail on 0b7dbf46.
The tester also saw a satellite with 200,000 massless tracers merge with its host. Our version of that case passes with and without the fix.

**The cost.** In a run of over 12,000 particles, each fit and each thinned search reads all the particles of its region twice, where a large one used to read the fixed sample in memory. We did not time that.
A coarse particle that is bound to a fine satellite is still counted whole, which made a satellite of two such particles' mass half too heavy.

**What failed.** Plain weights made a galaxy's frame noisier, and [patches of its disc became groups](disc-patches-passed-for-groups.md).
Weights also made the velocity of fine stars in a coarse halo that of about 100 of the halo's particles, which was 14 to 27 km/s off in three draws. The scene came from an independent tester of the fixes (a model).
A nucleus's particles now count equally toward the reported centre and velocity, if that is less noisy and agrees with the weighted mean within twice its noise. Those draws are then within 4 km/s.
The test is `test_fine_stars_give_the_velocity_of_their_coarse_halo` in `tests/cluster/test_centres_beside_heavy_bodies.py`.
