# `centres` and `bound` missed a heavy body among light ones

**Found by.** An independent tester of the clients.

**How it showed.** A star lay among 120,000 specks of debris of its own type. `centres` and `bound` put the centre 25 softenings from the
star, which had all but 1e-7 of the mass. With massless tracers in place of the debris, `bound` gave a mass of 0.

**Cause.** Samples went by ID alone, and only a rare *type* was taken whole. The mass of the missed star was then spread over the debris.
In the second case the star's own potential is exactly 0, so it was removed as unbound, and then all its tracers were.

**Fix.** Both queries compare their sample with the exact mass of each type. If it is off by more than one sampled particle stands for, they draw
again with chances in proportion to mass, and weigh each particle by the inverse of its chance. A body with all the mass is bound.

**Test.** `test_heavy_bodies_among_light_ones` in `tests/cluster/test_bound_and_centres.py`. Its four cases failed before the fix.
The first fix allowed an error of 1% of the mass, and the tester showed that it missed a lighter body. `test_a_dense_body_with_little_of_the_mass` is that case.
Another tester showed a sample whose total was right by luck, with one star of a binary. So the standard error of the total counts too.

**Cost.** The second draw reads every selected particle. Runs whose types each have one mass rarely need it, and the others usually do. A selection on the wire has one more field.
