# `centres` missed a point mass that had no massive particles near it

**Found by.** A test for [another bug](centre-slid-off-a-lone-body.md). It is in 0b7dbf46 too.

**How it showed.** A galaxy of 8,000 particles and the mass 1 lay at 0, and a point of 0.05 at x = 40. `centres` listed only the galaxy. It also listed only one of two points with massless discs.

**The cause.** A body's density is measured together with its nearest neighbours, however far they are. That spreads it so thinly that it does not stand out.

**The fix.** A heavy body that outweighs the 16 nearest sampled particles is a centre, unless it lies in another centre's sphere. Its own reaches halfway to the nearest mass. A sphere that holds several such bodies and little else gives way to them.
The densities are unchanged, and so is `bound`.

**The tests.** The last two of `tests/cluster/test_centres_beside_heavy_bodies.py`.

**The cost.** One pass over the sample for each of at most 99 bodies, and no further scan.
