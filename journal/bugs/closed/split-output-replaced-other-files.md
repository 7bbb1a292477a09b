# `--particles-per-file` replaced files that were not named

**Found by.** An independent tester of the physics and the files.

**How it showed.** `evolve --ic sphere.1.hdf5 --out sphere.hdf5 --particles-per-file 100` replaced its own input with one part of the output.

**The cause.** The writer published each part over whatever had its name.

**The fix.** A part after the first replaces only a part of another split snapshot that Driftwell wrote. Otherwise the command is refused, and `evolve` says so before it computes.

**The test.** `test_a_split_output_replaces_only_the_parts_of_an_earlier_one`.

**The cost.** None.
