# `groups` missed a system that one body dominates

**Found by.** An independent tester of the contents of answers (a model), in 0b7dbf46.

**How it showed.** Of 2,000 stars about a black hole of twenty times their mass, `bound` kept all, and the catalogue was empty. In other draws it listed only a part of them.

**The cause.** A probe's binding counts only the masses of its eight companions, so no seed arose. The frame was the plain mean of the innermost stars, which are the fastest.

**The fix.** A body that outweighs 64 typical neighbours and binds most of them is a seed. Samples always have such a body, and it sets the frame. Massless tracers about it take part in the fit.

**The test.** `test_the_stars_of_a_black_hole_are_a_group` in `tests/cluster/test_unequal_particles.py`. Four of its five cases fail on 0b7dbf46.

**The cost.** A box whose masses differ more than 64-fold builds a second tree.

**What failed.** The first fix let a heavy body set the frame wherever it lay. An independent tester of the fixes (a model) found that a galaxy at 0 with a heavier point at x = 6 was listed at x = 5.76.
The cause was in the unbinding that measures a group, and not in the fit, as was first thought. [The rule for the centre of `bound`](centre-between-two-nuclei.md) mends it. The point still counts toward that group's mass, since it is bound to it.
The test is `test_a_galaxy_keeps_its_centre_beside_a_heavier_point` in `tests/cluster/test_centres_beside_heavy_bodies.py`.
