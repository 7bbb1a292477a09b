# A large heap of coincident point masses got a NaN force

**Found by.** An independent review of 951aeee.

**How it showed.** With 5,000 particles on one point and `--softening 1e-12`, `--forces` wrote NaN with status 0. The first
step then stopped, and said that a particle was too fast.

**Cause.** The spline's third and fourth derivatives are huge at its centre. With a kernel of a few grid units, their
coefficients overflowed a float, and were then multiplied by a direction of zero.

**Fix.** Those two coefficients saturate, so the product is zero. Finite results keep their bits in every version. A force
that is not finite is now named as such, and is never written. If the softening is finer than the position grid, a note
says which distance the potential of coincident particles stands for. An input that begins with such particles
[gets a finer grid](potential-of-coincident-point-masses.md).

**Test.** `test_a_large_heap_of_point_masses` in `tests/cli/test_applied_forces.py`, and
`Accuracy.HoldsForALargeHeapOfPointMasses`.

**Cost.** Four instructions for each softened cell-to-cell interaction.
