# Patches of a disc passed for groups

**Found by.** Our trials had listed small groups that matched no satellite. The author of the fix for [unequal particles](host-lost-half-its-mass.md) found a plain case, which 0b7dbf46 has too.

**How it showed.** At step 0, `merger:n=100000` had three groups of 60 to 133 particles beside its two galaxies. Five of seven such models, with 100,000 or 300,000 particles, had from one to eight.

**The cause.** A patch is rejected if there is as much in phase space along its orbit about the host. The host's frame came from the few hundred particles of its core in a sample of the whole.
In a turning disc, a centre that is off by 0.1 kpc has a velocity that is off by 30 km/s. The orbit then missed the cold disc.

**The fix.** After a large group's last fit, its centre and velocity are taken from a sample of its core alone. Where stars have most of a core's mass, the halo's particles count no more than they do.
None of 16 galaxies, mergers and encounters of 30,000 to 300,000 particles then had a false group at step 0.

**The test.** `test_no_patch_of_a_finely_sampled_disc_is_a_group` in `tests/cluster/test_unequal_particles.py`. Both cases fail on 0b7dbf46.

**The cost.** Two more scans of the core for each large group.

**What failed.** We first guessed that the fit stopped before its centre had settled. A tolerance ten times as strict did not help.

**What remained** until [a later fix](groups-listed-patches-of-discs.md). Evolved discs still had small groups that match no satellite. On the seeds 201 to 206 of `bench/catalogue_accuracy.py --n 40000`, the 24 catalogues list 17 of 50 to 239 particles, where 0b7dbf46 lists 12.
We did not unbind those. In a tester's check of a similar model, all 24 small groups kept most of their particles under direct unbinding. Both versions find all 219 satellites, and make the same two 5.6 and 7.2% too heavy.
