# yt wraps one galaxy onto the other (open)

**Found by.** An independent tester of file formats (a model), in 0b7dbf46.

**How it shows.** Two compact galaxies lie 100 kpc apart about the origin. yt 4.1.4 finds 4,000 particles in a sphere of 50 kpc that holds 2,000.

**The likely cause.** A `BoxSize` can only describe a box that begins at the origin. With a `BoxSize` of 0, yt takes the particles' tight bounds as a periodic box.

**Why no file can prevent it.** In yt 4.1.4, `frontends/gadget/data_structures.py` sets the periodicity to true on all axes, whatever the header has. Its domain is the `bounding_box`, or else from 0 to `BoxSize`,
or else 1.05 times the least and greatest coordinates (`geometry/particle_geometry_handler.py`). So only false coordinates or false particles could widen a domain about the origin.

These are the lines:

    if self.domain_left_edge is None and hvals["BoxSize"] != 0:
        self.domain_left_edge = np.zeros(3, "float64")
        self.domain_right_edge = np.ones(3, "float64") * hvals["BoxSize"]
    self._periodicity = (True, True, True)

    ds.domain_left_edge = ds.arr(1.05 * min_ppos, "code_length")
    ds.domain_right_edge = ds.arr(1.05 * max_ppos, "code_length")

**What was tried,** on two clumps of 1,000 particles at x = ±50, with a sphere of radius 50 about one:

| The file has | yt finds |
|---|---|
| `BoxSize` 0 | 2,000 |
| `BoxSize` −600 | Nothing: it raises "Region right edge[0] < left edge" |
| A group `PartTypeBounds` with two far corners, which the header does not count | Nothing: it raises a `KeyError` |
| `BoxSize` 600 | 1,000, which is right. But a sphere of radius 1 at the same place gets 0 of its 687, which is worse |

**What was done.** `evolve` and `export` print a `bounding_box` in which nothing wraps, if yt's own would leave out particles or have their bulk near its faces (`tests/cli/test_yt_under_any_name.py`).

**The test.** `tests/known_issues/test_files_that_are_misjudged.py`.

**Is a fix left to try?** None in Driftwell, short of writing false coordinates or particles. It needs a change in yt.
