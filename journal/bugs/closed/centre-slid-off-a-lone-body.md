# `centres` listed empty space for a point mass outside a galaxy

**Found by.** An independent tester of the fixes (a model). It is in 0b7dbf46 too.

**How it showed.** A galaxy of the mass 1 lay at 0, and a point of 1.5 at x = 40. The second centre was at x = 27.

**The cause.** A sphere with one particle is too noisy to count as a peak, so it was widened until the galaxy drew it away.

**The fix.** If one body has most of the first sphere's mass, the widening ends before the centre has moved by a quarter of a softening.

**The test.** `test_centres_puts_a_lone_point_where_it_is` in `tests/cluster/test_centres_beside_heavy_bodies.py`, which fails on 0b7dbf46.

**The cost.** One more pass over the points of a sphere that holds no peak.

**What failed.** The same test with a point of 0.05 showed that [a lighter body is not listed at all](centres-missed-a-lone-body.md).
