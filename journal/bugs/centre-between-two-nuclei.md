# The `centre` of `bound` lay in empty space

**Found by.** It was known from our own trials, and an independent tester of suspected bugs (a model) showed it in 0b7dbf46.

**How it showed.** Two equal nuclei lay at x = -15 and 15, and `bound` gave x = -5.3.

**The cause.** The centre was the mean of the deepest 5% of the particles, which lay in both nuclei.

**The fix.** The centre and the velocity come from those of the deepest particles that lie near the deepest one. The unbinding still uses the mean velocity of all of them.

**The test.** `test_the_centre_of_two_bound_nuclei_is_one_of_them` in `tests/cluster/test_unequal_particles.py`, which fails on 0b7dbf46.

**The cost.** None.
