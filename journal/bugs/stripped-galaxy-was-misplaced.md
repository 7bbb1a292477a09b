# A stripped galaxy was put on a wrong orbit

**Found by.** An independent tester of file formats (a model), in 0b7dbf46.

**How it showed.** Five snapshots of a dwarf that had lost most of its halo were placed with `x=60,vy=70`. The nucleus missed that velocity by 23 to 235 km/s, and once the position by 73 kpc.

**The cause.** The sphere that finds the nucleus began at the centre of mass, and could drop the nucleus. The velocity was that of the nearest half of all particles, which were mostly debris.

**The fix.** From physics version 11 on, the sphere begins at the deepest point of the potential, with the radius of the greatest circular speed. The velocity is that of the largest of a row of doubling spheres that no smaller one contradicts by three standard errors.

**The test.** `test_a_stripped_galaxy_is_placed_by_its_nucleus` in `tests/cli/test_galaxies_from_files.py`. Another test there pins the placement of version 10.

**The cost.** One rough force calculation for each file, on up to about 262,000 particles, and two more passes over the file.

**What we rejected.** Taking the velocity of the bound particles. A disc that needs an external halo is not bound, and unbinding it could settle on one side of its rotation.
