# Cosmological files that do not say so are evolved as isolated (open)

**Found by.** An independent reading of the journal, and then a tester (both models), in 0b7dbf46.

**How it shows.** A Tipsy box in kiloparsecs, a halo whose header has no cosmology, and a halo of 100 particles with a whole header were accepted.

**The likely cause.** [The signs of a cosmology](bugs/cosmological-input.md) need Tipsy's usual units, a header, or about 1,000 particles.

**What is fixed.** A file with no cosmology in its header, whose time could be a scale factor, is now refused on either of two signs (`tests/cli/test_doubtful_inputs.py`):

- It fills a cube at about the critical density, in the run's units, and does not expand.
- It shrinks at about the Hubble rate, and lies farther from the origin than it is wide, as it did in its box. An isolated system that does all this now needs the flag.

**What no rule can decide.**

- A cutout that was also moved to the origin. Its file is, byte for byte, that of an isolated system which contracts slowly at the time 1. Two galaxies that approach at 50 km/s from 300 kpc contract at 2.4 times the Hubble rate, so such inputs are ordinary.
- A halo of 100 particles. The fitted rate has an error of about 10 H/√N, which is then the whole signal, and isolated galaxies have the same leftover header. A line says what was assumed.

P379 promises that an isolated galaxy with a leftover cosmology needs no flag. `tests/cli/test_files_with_two_meanings.py` writes a pair for each case, and checks that no byte differs:
two haloes at rest 300 kpc apart, with their peculiar velocities, and two isolated galaxies that approach at 21 km/s.

**The test.** `tests/known_issues/test_files_that_are_misjudged.py`.

A cutout without a header is also accepted [in a run with an external potential](bugs/satellite-was-called-cosmological.md), where satellites look the same.

**Is a fix left to try?** No. The same bytes are a valid input, which must be accepted.
