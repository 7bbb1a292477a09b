# yt could not open a snapshot with gas unless its name ended in `.hdf5`

**Found by.** An independent tester of file formats (a model), in 0b7dbf46.

**How it showed.** In GADGET's units, yt 4.1.4 raised a `KeyError` for `out.h5`.

**The cause.** yt names its cache of smoothing lengths by replacing `.hdf5`, and so opens the snapshot as that cache.

**The fix.** Under any other name, `evolve` and `export` give gas a `SmoothingLength`, which is the reach of its softening. yt then makes no cache.

**The test.** `tests/cli/test_yt_under_any_name.py`.

**The cost.** Eight bytes for each gas particle in such files.

**What we rejected.** With that table in every file, yt's pictures of gas would lose their adaptive smoothing. So a file that is renamed or downloaded must keep the ending `.hdf5`.
