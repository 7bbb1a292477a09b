# `centres` can miss a point mass that has no massive particles near it

**Found by.** A test for [another bug](bugs/centre-slid-off-a-lone-body.md). It is in 0b7dbf46 too.

**How it shows.** A galaxy of 8,000 particles and the mass 1 lies at 0, and a point of 0.05 at x = 40. `centres` lists only the galaxy. It also lists only one of two points with massless discs.

**The cause.** By reading, a body's density is measured together with its nearest neighbours, however far they are. That spreads it so thinly that it does not stand out.

**Why it is open.** No fix was tried. The same densities divide clumps for `bound`, so a change needs the trials of satellites again.

**What a user can do.** Ask `particles` for such bodies by their type or ID.

**The test.** `tests/known_issues/test_lone_body.py`, which is expected to fail.
