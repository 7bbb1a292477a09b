# A large galaxy's heavy centre was missed

**Found by.** An independent tester of file formats (a model), in 0b7dbf46.

**How it showed.** A central body with a disc of 600,000 light particles was placed 2.6 kpc off. With massless tracers the file was refused.

**The cause.** From 262,144 particles on, the sample was drawn by number, so it could lack the one particle with most of the mass.

**The fix.** From physics version 11 on, a particle is drawn with a chance in proportion to its mass, and a heavy one always.

**The test.** `test_a_heavy_centre_is_found_among_many_light_particles` in `tests/cli/test_galaxies_from_files.py`.

**The cost.** None.
