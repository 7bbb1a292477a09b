# An HDF5 input could read the operator's other files

**Found by.** An independent review of 951aeee.

**How it showed.** An independent review made a file whose particle IDs had `keys/pool.key` as their "external storage".
`submit` accepted it, and a researcher's token then read the pool's private key back.

**Cause.** The reader opened datasets and groups without asking where they were stored. HDF5 has three ways to name another
file: external storage, external links and virtual datasets. The reading child was also a fork of `submit`, so the key
was in its memory, and the library does not check every length that a file gives it.

**Fix.** `formats/hdf5.cpp` opens every object through one function, which refuses all three before the other file is
opened. The child is now a fresh start of the program, with none of the parent's memory or environment.

**Test.** `test_no_other_file_is_opened` and `test_the_reader_inherits_none_of_the_operators_secrets` in
`tests/cli/test_inputs_as_they_are.py`.

**Cost.** SWIFT's virtual file of a split snapshot is refused: give the first real file, `name.0.hdf5`. Each opening of an
HDF5 file starts a process, which takes some tens of milliseconds.
