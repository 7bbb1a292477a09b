# Independent trials of inputs, satellites and time steps

Someone who had not written the fixes of 0.6.0 tried them with other inputs and seeds.

## Inputs and files

Zoom snapshots at redshift 0 were refused in HDF5 and both binary formats, and so was a Tipsy box. Galaxies with a leftover cosmology ran, as did GADGET-2's example.
yt counted the right particles in the exports, cutouts and scheduled snapshots of four placements of a galaxy. Astropy's and yt's arrays were converted rightly. These cases were wrong, and are mended:

| Case | What happened |
|---|---|
| A `HubbleParam` of 0.7, and only one of `--unit-length` and `--unit-mass` | h stayed in the other unit, so the unit of velocity became 0.84 or 1.2 km/s. G now decides whether h applies, and otherwise both flags are needed. |
| A box stated in Mpc beside coordinates in kpc, and a halo at redshift 0.015 | Neither was seen to be cosmological. |
| Massive particles with only one or two velocities written | They were taken for tracers. |
| `unit_length=pc`, Pint's quantities and dimensionless arrays in Python | The first raised a `TypeError`, and the others were refused. Pint has no test. |

## Satellites

36 Plummer spheres were stripped in an isothermal halo, and unbound by a separate direct sum. `bound` agreed on all 9 that were destroyed, and was within 6% on all 26 remnants of over 100 particles.
One of 86 particles, below the stated resolution, was a third too light. `centres` found those 26 within a host too, to 0.7 kpc. Near a host's centre it found four of five diffuse satellites. The fifth is only a shoulder on the host's density.

**`bound` added up systems that merely pass each other.** A neighbour's own gravity holds its particles in any frame that is not much faster than they are. Among 300 subhaloes with a dispersion of 150 km/s,
one answer was 1.7 times the heaviest subhalo, and at 40 km/s one was 13 times. `dynamics/passing_clumps.cpp` now applies the rule for a particle to each clump as a whole. It took these steps:

1. Clumps were the basins of significant peaks. That parted pairs, but not swarms, whose members have about 30 particles each in the sample.
2. Ranking peaks by their own mass, and measuring past inflated estimates, did not mend the swarms. Both stay, since the search otherwise spends its few places on sums of systems.
3. Halving boxes at their middle, and not at the median, isolates such small clumps. That left one bad answer in 17.
4. That answer had not moved at all, so we suspected that its unbinding never settled. Clumps are now also sought in every 15th round, which mended it.

With nine fresh seeds, each answer was then the heaviest subhalo to within 3%, or a heavier group that a direct sum found bound.
Clumps that are bound to each other remain one system, whose `centre` can lie between equally deep nuclei. The test is in `tests/cluster/test_satellites.py`, and fails with release 0.5.0.

## Time steps and proxies

With 300 to 1,500 particles and their defaults, `collapse` kept its energy to 0.7% over three times its fall, and `plummer`, `galaxy` and `encounter` to 2e-4. `merger` was off by 5%, and warned.
All five gave the digests of 0.5.0 with `--physics-version 9`, which `merger` does not need. A collapse onto an external mass paused, in `evolve` and on a pool. It kept its mark after `resume`, and was verified.
Python reached a real pool through a proxy, with and without a password.
