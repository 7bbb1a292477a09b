# A large galaxy with a spinning or anisotropic halo drifted

**Found by.** An independent tester of the physics (a model).

**How it showed.** The centre of mass of `galaxy:n=1.5e6,halo_spin=0.04` moved at 0.13 to 0.18 km/s.

**The cause.** [The cure for a drift](galaxies-drifted.md) subtracts the mean velocity of a rotating or anisotropic component. Each server had to draw all of it for that, so it was skipped above 2^20 particles. The estimate that this did no harm was made for a disc, and a halo is far heavier and hotter.

**The fix.** In version 4 of the models, a larger component is cut into zones of whole rings, each of at least 16,384 particles. A ring's true mean velocity is zero by symmetry, so each zone's mean is noise, and is subtracted.
That keeps the rotation and the anisotropy, and lowers the variance by at most one part in 16,384. Large discs are cured too. Smaller components have the bits of version 3, and `--physics-version 10` gives that version.

**The cost.** A server draws once more each zone in which it has a block, when it makes step 0. We did not measure that on a large pool.

**The test.** `tests/cli/test_large_galaxies_at_rest.py` allows 0.001 km/s. Its spinning halo fails with release 0.6. Its large disc passes with that release too.
