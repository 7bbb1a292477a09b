# Forces at the inner edge of a shell missed their accuracy

**Found by.** [An independent check](../../trials/checking-logs-and-version-10.md#forces). The innermost 1% of a thin shell missed its limits by up to 1.4 times, with no warning, in versions 9 and 10.

**Cause.** A leaf [walks the tree again](forces-that-all-but-vanish.md) where its pulls are many times its acceleration. That went by the mean over its 16 particles.
At the edge of a hollow, the field falls to nothing within one leaf. So the mean hid the one or two particles at the edge, which share the absolute error of the others.

**Options.** We recorded three measures for each leaf, each over its weakest acceleration, and worked out which leaves each would pick.
The leaf's own tolerance picked 30% of a merger before it mended the shells. The coarsest tolerance of its ancestors left a 99th percentile of 73e-4, at a threshold just above the ordinary tolerance.
The sum of the pulls mended all four shells and picked 0.05% of the merger, where the old rule picked 0.007%.

**Fix.** In version 10, a leaf walks alone if its pulls are over 8 times its weakest acceleration. Where they are under 32 times the mean, it needs no second walk to confirm the first.
These are the median and the 99th percentile for 2,000 of the innermost 1%, against direct summation, in 1e-4. The limits are 20 and 100.

| Particles | Radii | Softening | Before | 12 times the weakest | 8 times |
|---|---|---|---|---|---|
| 300,000 | 16 to 20 | 0.3 | 1, **125** | 9, 24 | 9, 24 |
| 300,000 | 18 to 20 | 0.05 | **22**, **143** | 3, 21 | 3, 12 |
| 1M | 18 to 20 | 0.05 | 14, **182** | 6, 19 | 6, 19 |
| 1M | 19 to 20 | 0.2 | **27**, **104** | 4, 77 | 3, 9 |

Seventeen further shells, rings, tubes, cavities and slabs all met the limits, with 6, 8 and 12 alike. With 8, the worst had 13 and 47.

**Test.** `test_the_inner_edge_of_a_thin_random_shell`, which fails with eb82e7a.

**Cost.** The merger's interactions cost the same. Up to a third of a thin shell's leaves now walk alone, and the four shells cost 0.7, 2.4, 0.9 and 3.5 times what they did.
