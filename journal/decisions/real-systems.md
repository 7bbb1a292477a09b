# Real systems

**The problem.** Papers give a halo as a virial mass and a concentration, often with a spin and an anisotropy, and many take a satellite from another generator. Our models had none of these.

No new model version was needed. Each new factor is exactly 1 without its key, so old texts keep their bits.

**The virial mass.** The usual taper, exp(−(r / cutoff)²), takes away 63% of the density at ten scales, which is about r200. A halo that was only scaled to the right mass would have the wrong concentration.
So with `m200` the taper begins at r200. The enclosed mass is NFW's within 0.5%, and within 1% beside a disc.

**Anisotropy.** Cuddeford's family has both a constant β and Osipkov and Merritt's radius. It fits [our inversion](equilibrium-galaxies.md), in which only the exponent of the velocity volume changes, from 3/2 to 3/2 − β.
That inversion substitutes from the outside in, which in theory is stable only up to an exponent of 2. So β ends at −0.5. The radial and tangential dispersions of four Hernquist haloes are within 2% of galpy's.

**Spin** reverses a share of the retrograde orbits, which keeps the equilibrium exactly. The share comes from 65,536 fixed draws.
Version 3 turns the velocities of each block until they cancel, and that would undo the spin. So such a halo has its mean velocity taken off, as a disc does.

**A galaxy from a file** cannot be part of a model's text, from which every server makes its own share. The client therefore joins all the galaxies into one source of particles, which is checked and uploaded like a file.
The orbit's solver gets the file's mass profile about its nucleus. The centre of mass would not do, since a few far particles move it by kiloparsecs.
A built-in galaxy that was saved, displaced and read back lands within 1 kpc and 4 km/s of where the built-in one does.

**Not built.** Aiming a satellite at an observed position needs trial runs. Triaxial haloes need another method.

**Tests.** `tests/cli/test_real_systems.py`.
