# Cosmological files that did not say so plainly were evolved as isolated

**Found by.** An independent reading of the journal, and then a tester (both models), in 0b7dbf46.

**How it shows.** A Tipsy box in kiloparsecs, a halo whose header has no cosmology, and a halo of 100 particles with a whole header were accepted.

**The likely cause.** [The signs of a cosmology](cosmological-input.md) need Tipsy's usual units, a header, or about 1,000 particles.

**What is fixed.** A file with no cosmology in its header, whose time could be a scale factor, is now refused on either of two signs (`tests/cli/test_doubtful_inputs.py`):

- It fills a cube at about the critical density, in the run's units, and does not expand.
- It shrinks at about the Hubble rate, and lies farther from the origin than it is wide, as it did in its box. An isolated system that does all this now needs the flag.

**What a second tester found,** in release 0.7, and how it was fixed (`tests/cli/test_comoving_cutouts.py`):

- SWIFT's time is the age of the universe, and every test asked for a scale factor there. A halo at redshift 2 ran at three times its size. The epoch now comes from the redshift or from a stated scale factor.
  A time within 15% of the age at that redshift confirms it, unless the particles are in equilibrium as they stand. With any other time the particles decide: they lack that epoch's Hubble flow, or lie far out and have its virial ratio.
  The first sign alone would refuse an infalling pair with a leftover redshift, so it does not count for a system in equilibrium.
- GADGET-4 and AREPO give `Coordinates` an `a_scaling` other than 0 only in a comoving run, and SWIFT's two conversion factors differ only there. Either now decides, for any size and time. SWIFT's and EAGLE's exponents are the same in every run, so they decide nothing.
- An isolated pair with infall and a leftover `Omega0` was refused. With no box and a redshift of 0 or none, such a file now counts as one without a cosmology.

**What no rule can decide** is a limit of the formats, and the guide on files lists it.

- A cutout that was also moved to the origin. Its file is, byte for byte, that of an isolated system which contracts slowly at the time 1. Two galaxies that approach at 50 km/s from 300 kpc contract at 2.4 times the Hubble rate, so such inputs are ordinary.
- A halo of 100 particles. The fitted rate has an error of about 10 H/√N, which is then the whole signal, and isolated galaxies have the same leftover header. A line says what was assumed.

P379 promises that an isolated galaxy with a leftover cosmology needs no flag. `tests/cli/test_files_with_two_meanings.py` writes a pair for each case, and checks that no byte differs:
two haloes at rest 300 kpc apart, with their peculiar velocities, and two isolated galaxies that approach at 21 km/s.

A cutout without a header is also accepted [in a run with an external potential](satellite-was-called-cosmological.md), where satellites look the same.

**Is a fix left to try?** No. The same bytes are a valid input, which must be accepted.
