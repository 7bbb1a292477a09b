# A leftover h inflated a galaxy, whatever the flags said

**Found by.** An independent tester of file formats (a model), in 0b7dbf46.

**How it showed.** A file in plain kiloparsecs with h = 0.71 in its header got 1.408 times its mass and size in an encounter, even with `--unit-length` and `--unit-mass`. The printed line did not mention h.

**The cause.** The encounter had its own rule for units, which always applied h.

**The fix.** If the file states no unit of length or mass, those flags turn h off, as they do for the file alone. Wherever h is applied, the note names it. Physics versions up to 10 keep the old rule, so that their records verify.

**The test.** `test_h_counts_for_a_galaxy_as_it_does_for_the_file_alone` in `tests/cli/test_galaxies_from_files.py`.

**The cost.** None.
