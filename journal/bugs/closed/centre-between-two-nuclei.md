# The `centre` of `bound` lay in empty space

**Found by.** It was known from our own trials, and an independent tester of suspected bugs (a model) showed it in 0b7dbf46.

**How it showed.** Two equal nuclei lay at x = -15 and 15, and `bound` gave x = -5.3.

**The cause.** The centre was the mean of the deepest 5% of the particles, which lay in both nuclei.

**The fix.** The centre and the velocity come from those of the deepest particles that lie near the deepest one. The unbinding still uses the mean velocity of all of them.

**The test.** `test_the_centre_of_two_bound_nuclei_is_one_of_them` in `tests/cluster/test_unequal_particles.py`, which fails on 0b7dbf46.

**The cost.** None.

**What failed.** The first fix put the centre in empty space again, as an independent tester of the fixes (a model) found: x = 10 for points of the masses 1 and 0.5 at 0 and 30, and x = 38.7 for a galaxy at 0 and a heavier point at 40.
It averaged all heavy bodies with the deepest light particles, wherever they lay. Now a heavy body, or a close pair, is the centre if those particles surround it, or if all the rest has under a twentieth of its mass. Otherwise they give the centre themselves.
Without the condition on mass, a cluster took the centre from a point 100,000 times as heavy. The tester's scenes also showed a centre between a fine galaxy and one of 110 particles, because a nucleus reached as far as the core's count. It now ends at the core's mass too.
The tests are in `tests/cluster/test_centres_beside_heavy_bodies.py`.
