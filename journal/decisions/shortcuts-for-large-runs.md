# Shortcuts for large runs

After [the guards](guards-only-where-needed.md), a step still took about 0.85 of eb82e7a's, and the target was 0.72. Physics version 10 now takes three shortcuts in runs of 200,000 particles or more.

Unless a figure says otherwise, it is CPU time for one force pass of `merger` with 2M particles, on a very busy AMD EPYC (Zen 5). The builds that are compared ran at once on one core, for two to six passes.
Each comparison was made once, and is good to about 2%. Errors are the median, 99% and 99.9%, in 1e-4. The limits are 10, 50 and 200.

## The result

These are steps of `evolve --threads 1` over eb82e7a's, with new seeds. Each is from three steps, but the first figures for 32M particles are from one. The physics was optimised as in a release, and the command line around it was not.
**The target is met only with the small softening.**

| `merger` | AVX-512 | AVX2 |
|---|---|---|
| 2M particles | 0.77, 0.76, 0.77 | 0.79, 0.80, 0.79 |
| The same with a softening of 6 pc | 0.63 | 0.65 |
| 32M particles | 0.78 | 0.92, 0.77 |

## What each change gains

| Change | AVX-512 | AVX2 | Errors afterwards |
|---|---|---|---|
| Before | | | 5.8, 26, 46 |
| Rough pair kernels | 4.5% | 2.7% | 5.9, 26, 46 |
| 1.5 times the tolerance for leaves wider than two kernels | 3% | 2% | 6.5, 31, 59 |
| An angle of 0.95 in place of 0.9 | 2% of the interactions; 4% with 16M | | 6.8, 35, 73 |

**The rough kernels.** A test loop showed the old pair kernel within a quarter of the limit of the two multipliers, with additions almost free. So the rough kernels save multiplications:
a linear correction of the first guess at the inverse root, that guess itself for the potential, and a parabola in place of the spline. A source gets them only if their error is small beside the tolerance.

The first version used the parabola in the densest leaves too. Their pairs cover only the inside of a kernel, where the errors of the fit do not cancel. That doubled the median error at the edge of a soft shell,
from 9 to 20, and shifted the potential by 3e-4. Leaves under 0.6 kernel sizes now keep the old kernel, which costs 1%.

**The tolerance.** At the same tolerance, leaves inside the softening had a median error of 7 to 8, and wider ones 5 to 6. The hardest input, a collapse just before it bounces, has only the former.
So the wider leaves now spend their margin, and the hardest input hardly changes. Ordinary runs do get larger errors for this.

We checked 42 inputs against direct summation or a fine accuracy: shells, rings, cavities, lattices, cubes, lines, binaries, clumps and the models. Fifteen of them had no part in choosing the tolerance or the angle.
The worst errors were 7.8, 36 and 98, and 13 and 47 for an innermost 1%. Magnified parts of a collapse and of a merger, at the density of 160M particles, had medians of 8.0 and 7.8.

## Around the walk

These changes keep the bits.

- **The digest** hashes eight particles at a time with AVX-512. A particle in the cache takes 2.3 ns in place of 6.2, and one from memory 4.5 in place of 7.5. Without AVX-512, the new loop takes 4.6 and 5.6.
- **AVX2** lacks conversions between doubles and 64-bit integers, which had left the rounding of the kicks and the energy's terms scalar. They took 4.3% of a step, and now under 3%.

## What lost

- **Octupoles for leaves** (commit a328e82d). At the same tolerance they lower the median only from 5.9 to 5.4. Spending that gave 4% with AVX-512 and 2% with AVX2, at errors of 6.9, 39 and 85, which is no better than a wider tolerance.
- **The gap rule** was measured by its upper bound, an angle of 1.35 with no guard. At the density of 160M particles that saves 22% of the interactions, but takes the median from 7.3 to 10.3.
  A collapse at that density has no such margin. We estimate that half of the gain would be left at equal error, which is 5% of a server's CPU time, less the cost of a box in every cell.
  Using the softening as the gap needs no boxes, and saved 6% there and nothing with 2M.
- **Fitting 15 constants at once** by linear programming, on seven inputs, gained 8% for a fifth more error, on the hardest input too. The errors go as the cost to the power -2.5 in nearly every direction.
- **Judging a vector of sources at a time** (commit 67f40259) has a third fewer instructions, and was 2% slower. Copying the sources into columns cost more than it saved.
- **Pair kernels of one pass, with the old bits** (commits a2559c5f and 12937c82), gained nothing for wide leaves, and lost 4 to 9% for all.
- **Splitting long chains of operations into two loops** made the first stage of M2L 70% slower, and gained nothing in the tests and in M2P. We guess that stores are the dear part.
  GCC's first scheduling pass gained 2% with AVX-512, and lost 10% with AVX2.
- **More prefetching** has little left to gain. A bucket that is walked a second time, with all its data in the cache, is only 4% quicker.
