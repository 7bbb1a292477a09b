# A second mass was ignored, and so was its flag

**Found by.** An independent tester of file formats (a model), in 0b7dbf46.

**How it showed.** The header had a placeholder mass, and the true masses were in a labelled `MASS` block or in a table named `Mass`. The run had 2,000 times its mass, even with `--masses-from particles`.

**The cause.** Beside a mass in the header, the readers looked only for a table named `Masses`, so the check compared the header with itself.

**The fix.** The particles' own masses are read under every accepted name, from PKDGRAV's classes, and from a labelled block that lists them all. Format 1 has no labels, so a block that its header does not announce still cannot be known for masses.

**The test.** `test_a_second_mass_counts_under_every_name` in `tests/cli/test_galaxies_from_files.py`.

**The cost.** None.
