# The force method

An FMM with 16 targets in the SIMD lanes, taken from the design study's prototype and made to work for any input.

## What the prototype settled

These are the prototype's figures: a merger of 2M particles, one Intel core, at the reference accuracy. Its design took
381 to 390 ms. The best existing code took 2.3 s.

| Instead | ms |
|---|---|
| An opening angle alone, with no error estimate | 485 |
| One absolute tolerance | 543 |
| A first tree pass to estimate accelerations (needs another exchange) | 380 |
| Lanes that accept do not follow the others into an opened source | 439 |
| No M2P | 476 |
| The curve's tree down to the leaves, which are then two thirds full | 506 |
| IEEE square root and division | 475 |
| The CPU's estimate of 1/sqrt, which differs between CPUs | 375 |
| Direct summation inside the softening length | 537, and 4,772 with a dense knot |

So reproducibility costs about 3%. We kept each of these choices.

## What had to change

The prototype had 31-bit positions, one softening length, one thread and one process.

- **Range.** Distances span 2^64, and a float cannot hold their fifth power. Lengths are in a unit from the middle of
  that range, M2L works with unit vectors, and each packet stores its derivatives in its own scale. Leaves too wide for
  exact float offsets keep their integers, and a pair that is too close for the offsets is computed from those.
- **Outliers.** A leaf that holds fifteen core particles and one escaper would have a useless tolerance and frame, and
  would open the whole tree. Wide cells are therefore split at a large gap first.
- **Several softenings.** Mixed cells cannot be expanded inside the larger length, which would bring direct summation
  back. Each bucket is split by softening first. A merger with three lengths costs 1.5 times one with a single length, by
  interaction counts.
- **Sorting** uses a sample of one particle in 256 to build look-up tables, since histograms of 64 levels would need many
  passes, and keys cost more than the rest of the tree.
- **Packets above the buckets** have independent lanes. A server then walks only its own, and needs no cells for others.

## Speed

The machine, a shared 32-core AMD EPYC virtual machine, was so busy that times varied twofold. So we ran `evolve` and the
prototype at once on one core, and compared the CPU time that `perf` gave to their force code.

| Version | AVX-512 | AVX2 |
|---|---|---|
| First | 1.27 | 1.83 |
| Own table for compressing lanes; leaves made in batches; fewer spills in P2P | 1.23 | 1.15 |
| The same with Clang 14 | 1.20 | 1.16 |
| Leaves made in place (three runs) | 1.13 to 1.18 | 1.11 to 1.16 |
| Children prefetched, four pairs in flight (three runs) | 1.10 to 1.16 | 1.06 to 1.14 |

The large AVX2 loss was GCC 12 copying a table of Highway's to the stack on every call. Clang gained nothing worth a second
compiler, and neither did `-mtune` or pressure-aware scheduling. Part of what remains buys margin: the prototype's median
error on the merger is 9.1e-4 and ours is 6.6e-4.

The pair kernel has one trick of its own. The softened form gives exactly the Newtonian bits outside the spline, so any
group of pairs may take the shorter path, whatever the vector width.
