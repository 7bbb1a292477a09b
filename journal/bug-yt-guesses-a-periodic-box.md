# yt wraps one galaxy onto the other (open)

**Found by.** An independent tester of file formats (a model), in 0b7dbf46.

**How it shows.** Two compact galaxies lie 100 kpc apart about the origin. yt 4.1.4 finds 4,000 particles in a sphere of 50 kpc that holds 2,000.

**The likely cause.** A `BoxSize` can only describe a box that begins at the origin. With a `BoxSize` of 0, yt takes the particles' tight bounds as a periodic box.

**What is left to do.** We know of no header that prevents it. The manual now asks for `bounding_box` always. The commands that write such a file do not say so yet.

**The test.** `tests/known_issues/test_files_that_are_misjudged.py`.
