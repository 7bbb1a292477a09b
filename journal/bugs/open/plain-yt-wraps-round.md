# Without the package's reader, yt takes a snapshot for a periodic box

**Found by.** Independent testers (models).

**How it shows.** With two clumps 100 kpc apart, a sphere of 50 kpc about one holds both. yt also cannot plot a system about the origin. The Python package's reader cures both, and so does the `bounding_box` that `evolve` and `export` print.

**Why it stays.** yt's reader of GADGET files is always periodic, and no field of the file can say otherwise. [Seven forms of the file](../../decisions/open-space-in-yt.md) either fail in yt or mislead other readers.
An eighth was tried with yt 4.1.4 and 4.4.2: a file that is also one of yt's own saved datasets, which can have an open domain.

| The file | What `yt.load` does |
|---|---|
| Named `.hdf5` | Takes it for GADGET's, as before, since yt's own format must end in `.h5` |
| Named `.h5` | Raises `YTAmbiguousDataType` |
| With a group that GADGET's reader refuses, named `.hdf5` | Raises `YTUnidentifiedDataType` |
| The same, named `.h5` | Opens it, but raises a `TypeError` for `bounding_box`, and in our trial also for the first selection |

Only a change to yt can mend it.

**The test.** `tests/known_issues/test_plain_yt.py`.
