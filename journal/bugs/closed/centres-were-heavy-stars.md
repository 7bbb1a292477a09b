# `centres` listed a cluster's heaviest stars in place of the cluster

**Found by.** An independent tester of the fixes (a model) named it as a lead.

**How it showed.** For a Plummer sphere with Salpeter's masses, `centres` gave up to 16 single stars. The first, which `follow` uses, lay up to two scale radii from the middle.

**The causes.** Each of the 99 heaviest particles was taken for a body, such as a black hole. And a sphere's noise was judged by its count, although a few heavy stars make it far noisier.

**The fix.** Bodies must be parted from the other particles by a gap of a factor of 8 in mass, or be 1,000 times as heavy as the hundredth. A sphere's noise goes by its effective count.

**The test.** `test_the_heavy_stars_of_a_cluster_are_no_centres` in `tests/cluster/test_centres_beside_heavy_bodies.py`.

**The cost.** A black hole with under eight times the mass of the heaviest common particle is no longer a centre by itself.

**What failed.** With the gap alone, the centre of two of six clusters was still 0.8 scale radii off.
