# A merger's remnant could not be the next galaxy

**Found by.** An independent tester of file formats (a model), in 0b7dbf46.

**How it showed.** The output of an encounter with a galaxy from a file was refused as a `file`, for a duplicate ID.

**The cause.** A galaxy's label replaces the high bits of its IDs, and both of the remnant's galaxies numbered their low bits from 1.

**The fix.** If the low bits collide, that galaxy's particles are numbered from 1, and a note says so.

**The test.** `test_a_remnant_can_be_the_next_galaxy` in `tests/cli/test_galaxies_from_files.py`.

**The cost.** None.
