# No orbit could be given in metres or centimetres

**Found by.** An independent tester of file formats (a model), in 0b7dbf46.

**How it showed.** With `--G 6.674e-11`, a pericentre of 10 kpc was refused as over 1e12.

**The cause.** The limit on distances did not scale with the unit of length.

**The fix.** It does.

**The test.** `test_an_orbit_can_be_given_in_metres` in `tests/cli/test_galaxies_from_files.py`.

**The cost.** None.
