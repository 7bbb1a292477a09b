# A galaxy that cannot bind itself is placed by its compact satellite (open)

**Found by.** An independent tester of [the fix for stripped galaxies](bugs/stripped-galaxy-was-misplaced.md) (a model). Physics version 10 places this case rightly.

**How it shows.** A file holds a galaxy that only an external halo could bind, and a small, dense satellite. The satellite gets the orbit.

**The cause.** A bound nucleus beside much unbound mass is also what a stripped galaxy looks like, and the file does not say which is meant.

**What is left to do.** The fix stays, since stripped galaxies are the usual case, and were off by up to 235 km/s. A key that names the particles of the nucleus would settle both.

**The test.** `tests/known_issues/test_files_that_are_misjudged.py`.
