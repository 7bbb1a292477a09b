# A galaxy from a PKDGRAV3 file lost its velocities

**Found by.** An independent tester of file formats (a model), in 0b7dbf46.

**How it showed.** A dwarf with a dispersion of 79.7 km/s had 0.384 km/s at step 0 of an encounter, and nothing was printed.

**The cause.** The reader took PKDGRAV's units of length and mass, but not that of velocity. And an encounter took all three units as stated if any one was, with GADGET's for the rest.

**The fix.** PKDGRAV's unit of velocity is read, or derived from its G of 1. `settle_galaxy_units` gives a galaxy the run's units for those that its file leaves out. If the stated ones are not the run's, and the run's differ from GADGET's, the file is refused with the name of the attribute to add.

**The test.** The first three tests of `tests/cli/test_galaxies_from_files.py`.

**The cost.** A PKDGRAV file is now refused beside any `--G` but 1, unless a flag changes a unit. `verify` cannot repeat step 0 of an older encounter with such a file, whose velocities were wrong, and needs an export of that run.

**What we rejected.** Deriving the missing unit from the run's G, as for a file alone. An encounter's G describes the run, so a file that states only megaparsecs would have got 0.03 km/s as its unit of velocity.
