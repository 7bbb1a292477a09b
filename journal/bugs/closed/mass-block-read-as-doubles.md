# A mass block of floats was read as doubles

**Found by.** An independent tester of file formats (a model), in 0b7dbf46.

**How it showed.** A writer had listed every particle's mass, although half of them had theirs in the header. A disc of 1e10 solar masses ran with 2.7e-6, and status 0.

**The cause.** The width of a block was inferred from its length, and floats for all are as long as doubles for half.

**The fix.** Such a block is refused if the positions are floats, or if a float in it is the header's mass at that type's place.

**The test.** `test_floats_for_all_masses_are_not_read_as_doubles_for_half` in `tests/cli/test_galaxies_from_files.py`.

**The cost.** A file with positions as floats, masses as doubles, and exactly half of its masses in the header is refused too. We know of no writer of that mixture.
