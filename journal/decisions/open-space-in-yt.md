# Open space in yt: no file can say so, and a reader can

**The problem.** Independent testers (models) found two faults of `yt.load(snapshot)`. With two compact galaxies 100 kpc apart about the origin, yt found 4,000 particles in a sphere of 50 kpc that holds 2,000.
And it could not plot the README's example: `ParticlePlot` raised "Could not find unit symbol 'unitary'".

**The cause** is in yt's reader of GADGET files. These are its lines in version 4.1.4:

    if self.domain_left_edge is None and hvals["BoxSize"] != 0:
        self.domain_left_edge = np.zeros(3, "float64")
        self.domain_right_edge = np.ones(3, "float64") * hvals["BoxSize"]
    self._periodicity = (True, True, True)

    ds.domain_left_edge = ds.arr(1.05 * min_ppos, "code_length")
    ds.domain_right_edge = ds.arr(1.05 * max_ppos, "code_length")

So the domain is always periodic. It is the user's `bounding_box`, or else from 0 to `BoxSize`, or else the particles' bounds. The unit `unitary`, which plots need, is defined only if there is a domain before the particles are read.

## Why no file cures it

A cure must leave three other readers right: a script that joins the `PartType` groups with h5py, GADGET, and Driftwell itself.

1. Plots need a domain at the start, so `BoxSize` must not be 0.
2. That domain begins at the origin, in every dialect that takes such a file: GADGET, AREPO, GIZMO, OWLS, EAGLE and SWIFT.
3. yt's index leaves out particles beyond the domain, so no coordinate may be negative.
4. yt reads the same table `Coordinates` as a script does.

So for a system about the origin, a file that yt plots must give every script shifted coordinates. They would then disagree with the queries, the external potentials and the user's own input.

| The file has | yt | Other readers |
|---|---|---|
| `BoxSize` 0 | Wraps, and cannot plot | Right |
| A negative `BoxSize` | Raises "Region right edge[0] < left edge" | Right |
| A wide `BoxSize`, and the true coordinates | A sphere of radius 1 gets 0 of its 687 particles | Right |
| SWIFT's dialect, which can be open | Loses seven eighths of the particles | Right |
| Two far corners in a group `PartTypeBounds` | Raises a `KeyError` | |
| Two far corners in the `Coordinates` of an unused type | Selects rightly, but cannot plot | A script that joins all groups gets two false rows, and tables of unequal lengths. A run with all six types has no place for them |
| All coordinates shifted into a wide box | Right | Every script gets wrong positions without a word |

The tester measured the rows for SWIFT, the unused type and the shift. We once wrote that only false particles could widen the domain, and that they fail. They do not fail in an unused type, but yt and a script pick groups by the same test, `startswith("PartType")`, so they cannot be shown to the one and hidden from the other.
Passing for one of yt's own formats, which have any domain, would end split snapshots and the argument `bounding_box`, which our guides have told users to give. [A later trial](../bugs/open/plain-yt-wraps-round.md) confirmed that.

## What we did

The file stays as it is, and the Python package has a reader, `driftwell.yt_frontend`. It is a subclass of yt's own, so `yt.load` prefers it for any file with the group `Driftwell`, also one of an earlier release.
Its domain is a cube round the particles, and is not periodic. yt 4.2 and later find it through an entry point, and an older yt needs one `import`. `Step.yt` uses it too, where it had a tight periodic box.

Two things were wrong at first:

- yt loaded an index that its own reader had left beside the file, for another domain. The reader now keeps and loads none.
- yt refuses a box that leaves a domain which is not periodic. The reader cuts such a box to the domain.

For users without the package, `evolve` and `export` print a `bounding_box` whenever `BoxSize` is 0 or does not suit. They used to print none for a system about the origin, which yt then could not plot.

**What is not proven.** The tests (`tests/python/test_yt_frontend.py`) run with Debian's yt 4.1.4, so no test has a newer yt load the entry point.
