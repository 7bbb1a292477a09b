# yt wraps one galaxy onto the other (open)

**Found by.** An independent tester of file formats (a model), in 0b7dbf46.

**How it shows.** Two compact galaxies lie 100 kpc apart about the origin. yt 4.1.4 finds 4,000 particles in a sphere of 50 kpc that holds 2,000.

**The likely cause.** A `BoxSize` can only describe a box that begins at the origin. With a `BoxSize` of 0, yt takes the particles' tight bounds as a periodic box.

**Why no file can prevent it.** In yt 4.1.4, `frontends/gadget/data_structures.py` sets the periodicity to true on all axes, whatever the header has. Its domain is the `bounding_box`, or else from 0 to `BoxSize`,
or else 1.05 times the least and greatest coordinates (`geometry/particle_geometry_handler.py`). So only false coordinates or false particles could widen a domain about the origin.

**What was done.** `evolve` and `export` print a `bounding_box` in which nothing wraps, if yt's own would leave out particles or have their bulk near its faces (`tests/cli/test_yt_under_any_name.py`).

**The test.** `tests/known_issues/test_files_that_are_misjudged.py`.
