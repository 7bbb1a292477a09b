# Ordinary paths were refused for a galaxy's file

**Found by.** An independent tester of file formats (a model), in 0b7dbf46.

**How it showed.** A TOML file in a folder `q0.5,peri10`, and a file named `dwarf_c=10.hdf5`, were refused. `submit --vary` took the `..` in a path for a range.

**The cause.** Paths pass through the model's text, in which a comma separates entries.

**The fix.** Commas are escaped there, and `--vary` looks for a range only among numbers.

**The test.** `test_any_path_can_name_a_galaxy` in `tests/cli/test_galaxies_from_files.py`.

**The cost.** None.
