# `centres` listed single particles in place of galaxies

**Found by.** An independent tester of the contents of answers (a model), in 0b7dbf46.

**How it showed.** A dwarf of 80,000 light particles lay in a halo of 20,000 heavy ones. One particle of the halo had 99% of the mass of each of the first two centres.

**The cause.** A density was measured over a fixed number of neighbours, so a heavy particle's mass was put into the tiny volume of the light ones about it. It also drew the shrinking sphere to itself.

**The fix.** Populations whose masses differ more than 64-fold have their densities measured apart, and added. In a sphere, no common particle keeps more than a sixteenth of the weight.
Bodies that are fewer than 100, such as black holes, count whole as before.

**The test.** `test_coarse_particles_in_a_fine_dwarf_are_no_centres` in `tests/cluster/test_unequal_particles.py`. All three cases fail on 0b7dbf46, which lists 16 centres for two galaxies.

**The cost.** Each population takes one more search for neighbours. The `densities` and `velocities` are still plain sums over the sphere, so a coarse particle that happens to lie in it shows there.
