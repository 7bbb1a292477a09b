# `--hole-substeps` was refused although there was a black hole

**Found by.** An independent tester of file formats (a model), in 0b7dbf46.

**How it showed.** The host had a hole and a dwarf from a file had none. A control run of a galaxy without a hole was refused too.

**The cause.** Each part was checked against the flags of the whole run.

**The fix.** A part without a hole drops those flags if another galaxy of the encounter has one.

**The test.** `test_hole_substeps_need_a_hole_in_only_one_galaxy` in `tests/cli/test_galaxies_from_files.py`.

**The cost.** None.
