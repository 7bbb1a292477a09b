# yt cannot open a snapshot with gas unless its name ends in `.hdf5` (open)

**Found by.** An independent tester of file formats (a model), in 0b7dbf46.

**How it shows.** In GADGET's units, yt 4.1.4 raises a `KeyError` for `out.h5`.

**The likely cause.** yt names its cache of smoothing lengths by replacing `.hdf5`, and so opens the snapshot as that cache.

**What is left to do.** No fix was tried. A `SmoothingLength` table for gas would keep yt from making the cache, but zeros in it would spoil its pictures of gas, so only files with such names should get one.

**The test.** `tests/known_issues/test_files_that_are_misjudged.py`.
