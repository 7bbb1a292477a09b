# A cosmological snapshot was evolved as an isolated system

**How it showed.** A periodic box at redshift 63 was accepted. Its scale factor became the time, and its comoving coordinates physical ones.

**Cause.** No reader looked at the cosmology.

**The choice.** Refusing any header with `Omega0`, `BoxSize` or a redshift is simplest, but isolated galaxies often have those left
over from a parameter file. Asking only for a redshift misses the commonest snapshot, that of today. So `formats/cosmology.cpp` asks in turn:

1. Does the file have its code's own switch for comoving integration? Then that decides.
2. Is the time the scale factor of a redshift other than 0? Leftovers do not agree by chance. This also catches a halo that was cut out of a box.
3. Does the header have a cosmology, and does the mass fill its box? The bounds alone would not do: a uniform sphere that fits the box
   has them, and so has a galaxy in a thin background. So the corners must have mass, and 8 of 64 cells must not have most of it.

Tipsy has no such fields. Its convention is a unit box whose mass is `Omega0`, at a time from 0 to 1, and only that is recognised.
The thresholds come from geometry, and were tried on synthetic boxes only.

**A halo cut out at redshift 0.** We first let it pass, believing that its numbers are physical. Its coordinates are, but its velocities lack the Hubble flow.
That is a tenth of the circular speed at the virial radius, all of it inward, so the result is wrong. Its header can equal that of an isolated run at time 1, so there are three more signs:

- The redshift is a rounding error, such as 2e-16. A comoving run computes its redshift, and an isolated one writes 0.
- A fit of v = −kx about the centre of mass gives a quarter to five times the Hubble rate, at three standard errors. The error is about 10 H/√N, so this takes about 1,000 particles.
  It serves for a halo cut from Tipsy's unit box too.
- The particles touch opposite faces of the box and leave its middle empty. Such a halo would be evolved in pieces.

With that header and none of the signs, the file is accepted, and a line says what was assumed. Refusing it would stop isolated runs that release 0.5.0 allowed.

**What it misses.** A Tipsy box in other units, and a cutout whose header has no cosmology left.

**Test.** `tests/cli/test_doubtful_inputs.py`. It fails with release 0.5.0.
