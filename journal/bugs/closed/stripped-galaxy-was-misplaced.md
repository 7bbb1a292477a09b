# A stripped galaxy was put on a wrong orbit

**Found by.** An independent tester of file formats (a model), in 0b7dbf46.

**How it showed.** Five snapshots of a dwarf that had lost most of its halo were placed with `x=60,vy=70`. The nucleus missed that velocity by 23 to 235 km/s, and once the position by 73 kpc.

**The cause.** The sphere that finds the nucleus began at the centre of mass, and could drop the nucleus. The velocity was that of the nearest half of all particles, which were mostly debris.

**The fix.** From physics version 11 on, the old result counts only if it lies in a bound system that is no lighter than the one in the deepest well of the potential. Otherwise the sphere begins in that well, with the radius of the greatest circular speed. The velocity is that of the largest of a row of doubling spheres that no smaller one contradicts by three standard errors.

**The test.** `test_a_stripped_galaxy_is_placed_by_its_nucleus` in `tests/cli/test_galaxies_from_files.py`. Another test there pins the placement of version 10.

**The cost.** One rough force calculation for each file, on up to about 262,000 particles, and two more passes over the file.

**What failed.** An independent tester of this fix (a model) broke its first form in two ways. It always took the deepest well, so a star cluster with 1% of the mass got its host's orbit. And it allowed for no error of the centre, so a cold disc got a kick of up to 67 km/s from its own rotation. A second tester broke the next form with a host whose sphere of greatest circular speed was only its nuclear cluster, so the host's mass is now all that is bound about it. All three have tests. A host that only an external potential can bind [lost to a compact satellite](unbound-host-lost-to-its-satellite.md). Of 150 such discs, whose speed is 200 km/s up to the very centre, one still moves at 7 km/s, and the rest at under 3.

**What we rejected.** Taking the velocity of the bound particles. A disc that needs an external halo is not bound, and unbinding it could settle on one side of its rotation.
