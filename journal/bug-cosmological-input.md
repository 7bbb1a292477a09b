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

**What it misses.** A halo cut from a snapshot at redshift 0 with no switch, whose numbers are physical anyway, and a Tipsy box in other units.

**Test.** `tests/cli/test_doubtful_inputs.py`. It fails with release 0.5.0.
