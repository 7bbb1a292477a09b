# Boxes beside PKDGRAV3, real generators' files, and a quicker step

A box of 128³ particles agrees with PKDGRAV3 within 0.2% up to k = 1 h/Mpc, and in its halo counts within 2%. **At k = 10 it has 4.1% more power, against a limit of 3%,** and a smaller box lays that to PKDGRAV3's usual time steps.
The comparison ended at redshift 1.08, and not at 0. **The target of half of PKDGRAV3's time is missed:** we take about 0.85 of it.

## The comparison

monofonIC made 128³ particles in 100 Mpc/h at redshift 49, with radiation. The softening was 20 kpc/h, and 1.64 times that for the kernel of PKDGRAV3 3.5.1, which gives the same central potential.
PKDGRAV3 had the settings of its own example: 100 base steps, `dEta` 0.2, and an opening angle of 0.4, 0.55 and then 0.7. The spectra are from clouds in 512³ cells, with the shot noise left in. Haloes are friends of friends at 0.2 of the spacing.

| Driftwell over PKDGRAV3 | Power up to k = 1 h/Mpc | At k = 5 | At 8 | At 10 | Haloes of at least 32, 100, 300 and 1,000 particles, ours and then its |
|---|---|---|---|---|---|
| Redshift 2.35 | Within 0.13% | +1.1% | +1.9% | +2.3% | 1,134, 185, 26, 0 and 1,127, 189, 25, 0 |
| Redshift 1.08 | Within 0.05% | +1.3% | **+3.3%** | **+4.1%** | 2,932, 758, 178, 25 and 2,876, 758, 177, 26 |

At redshift 1.08, our 200 largest haloes had 15% more mass within two softening lengths, 6% more within four, and 3% more within eight.
Our run reached redshift 0 in 945 steps, with the Layzer-Irvine balance within 0.2%. It had the new steps throughout, and the new tolerance from redshift 2.35 on. PKDGRAV3's run did not get the cores to finish.

**Which code is off?** We varied both on 32³ particles in 25 Mpc/h, from N-GenIC, which have the same spacing and softening. So few haloes make the last column noisy by about 2%.

| Power over that of PKDGRAV3 with its usual steps, at redshift 1 | k = 1 h/Mpc | 4 | 6 | 8 | 10 |
|---|---|---|---|---|---|
| PKDGRAV3 with `dEta` 0.08 | 0.0% | +1.5% | +4.1% | +5.0% | +6.2% |
| PKDGRAV3 with 0.8 of its softening | −0.1% | +0.4% | +1.9% | +1.7% | +0.5% |
| Driftwell | 0.0% | +1.5% | +3.5% | +3.2% | +2.6% |
| Driftwell with `--step-scale 0.4` | 0.0% | +1.5% | +3.9% | +2.5% | +2.5% |

Shorter steps raise PKDGRAV3's power by more than the difference, and do not change ours. Against PKDGRAV3 with those steps, this box agrees within 0.6% up to k = 6 at redshift 1, and is 3.4% low at 10.
At redshift 0 it agrees within 0.8% up to k = 9, and 1.8% at 10. The box of 128³ has not been run with the shorter steps.

## The times

The machine had three to eight times as many busy threads as cores, and PKDGRAV3's threads spin while they wait. So these are CPU seconds, and PKDGRAV3's leave out the samples of a profile that fell in the kernel or in waiting.

| CPU seconds | To redshift 1.08 | To redshift 0 |
|---|---|---|
| Driftwell | About 2,300 | 3,320 |
| PKDGRAV3 | About 2,700 | About 4,300, from the pace of its last steps |
| The box of 32³ on one thread, Driftwell and then PKDGRAV3 | | 65 and 81 |

With radiation, PKDGRAV3 integrates the expansion on one thread in every substep, and the others wait. We left that work out too, and dropped its radiation from redshift 2.35 on, where that is 0.1% of the density.

**What stands in the way.** A shared step takes 945 forces for each particle, where PKDGRAV3 takes about 200. From redshift 2.35 on, each took 1.2 µs. Most of that is pairs in thin regions, whose weak forces set the 99th percentile of the error.
Quadrupoles reach that accuracy only from several leaves away. Halving the time needs sources of a higher order, or a second step for the haloes.

## Real files

Files of 32³ particles from monofonIC (December 2026), MUSIC 2 (December 2026) and GADGET-4's N-GenIC were read, and MUSIC's zoom-ins of three levels.

| Generator and format | Result |
|---|---|
| monofonIC for GADGET and AREPO, with and without radiation | Read as they were. |
| monofonIC for SWIFT | **Refused with `from-file`.** The universe is only in `ICs_parameters/Cosmology`. With the densities given by hand, its `w_0` and `w_a` were ignored. Mended. |
| MUSIC for GADGET-2, in floats and in doubles in three files, and for AREPO | Read as they were. With masses in suns the file is refused, and the message asks for `--unit-mass`. |
| MUSIC for SWIFT | **Refused,** because its `Scale-factor` holds the redshift. A redshift below 10 would pass for a scale factor. Mended. |
| N-GenIC in HDF5, and in formats 1 and 2 | Read as they were. GADGET-4's binary header has no cosmology, so those need `omega_m` and `h`. |
| monofonIC for PKDGRAV3 | Refused, since its mass does not fit its box. That format is not promised. |

One realisation in different formats then gives the same particles: the positions agree to 1.2e-7 of the box, the velocities to 5e-7 of their rms, and the masses to 6e-5.

## Where a step's time goes

At redshift 0.5, in 64³ particles in 50 Mpc/h, pairs took 41% of a step, the tests for opening and their lists 21%, multipoles 15%, and the tree, the images, the far field and the sample most of the rest.
At redshift 49, pairs took 35% and the far field 32%. The walk's costs below are its own counts, in nominal nanoseconds a particle, since times on our machine varied by a quarter. Errors are in thousandths of each particle's own force, against `--accuracy 3e-5`.

| Cost; median and 99th percentile | Redshift 9 | Redshift 3 | Redshift 0.5 | A mock late zoom-in | Cusped haloes |
|---|---|---|---|---|---|
| Before | 1,187; 0.51, 3.1 | 750; 0.41, 2.8 | 723; 0.17, 1.8 | 594; 0.43, 1.8 | 631; 0.19, 4.0 |
| No graininess and no cancellation | 611; **1.53, 7.5** | 454; 0.93, **5.1** | 405; 0.41, 4.0 | 338; **1.10,** 4.9 | 393; 0.54, **5.5** |
| The same with no share of the pulls, and 0.7 of the tolerance | 855; 0.89, 4.0 | 580; 0.61, 3.3 | 483; 0.30, 2.8 | 397; 0.79, 3.3 | 456; 0.39, 4.3 |
| **With half of the tolerance (chosen)** | 970; 0.71, 3.4 | 652; 0.51, 2.9 | 543; 0.25, 2.3 | 456; 0.66, 2.6 | 498; 0.32, 4.1 |

That gains 13 to 25% of the walk. It is used only from a strength of 0.1, since in weaker fields with large blocks the median reached 0.89.

- **We guessed that the lean kernels of large runs would gain most.** They gained 11% at redshift 0.5 and 3% at redshift 3, with errors up to 40% larger, which a coarser tolerance matches. They stay off.
- **Twice the least tolerance** gained 22 to 24%, but took the 99th percentile to 4.6 at redshift 3.
- **Legs were always 4% long,** so their steps were rounded up in number. The early legs, whose steps cost most, took three where two were meant. A leg is now a whole number of strides.
- **The step is now twice GADGET's,** and was 1.5 times. At three times, the power at redshift 1 fell by 0.9% at k = 10 h/Mpc. Haloes lost 13% of their mass within two softening lengths, and up to 5% within four, so we stopped short of that.
