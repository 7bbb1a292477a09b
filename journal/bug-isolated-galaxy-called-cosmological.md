# An isolated galaxy from DICE is refused as cosmological (open)

**Found by.** An independent tester of file formats (a model), in 0b7dbf46.

**How it shows.** In format 1, DICE writes a time of 1/(1+z) and a `BoxSize` of 0. With z = 3 the galaxy is refused, and release 0.5 accepts it.

**The likely cause.** A time that is the scale factor of the header's redshift decides by itself.

**What is left to do.** No fix was tried. Accepting every file without a box would let in comoving runs with vacuum boundaries, which is worse than a refusal. The rule needs positive signs of a galaxy in equilibrium.

**The test.** `tests/known_issues/test_files_that_are_misjudged.py`.
