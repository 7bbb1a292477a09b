# Guards only where they are needed

The step had slowed since 488c0e0, through guards for rare inputs that every input paid for. Physics version 10 wins about two thirds of that back.
A step of the merger takes about 0.85 of eb82e7a's. The target was 0.72, so it is missed. [Further shortcuts](shortcuts-for-large-runs.md) came later.

Unless a figure says otherwise, it is CPU time for one step of `merger` with 2M particles and AVX-512, on a very busy AMD EPYC (Zen 5).
The programs that are compared [ran at once on one core](faster-with-the-same-bits.md#measuring-on-a-busy-machine), and `perf` divided the time among
their functions. A step of eb82e7a took 700 to 960 ms, as the load varied. Each comparison of single changes was made once.

## Where the time had gone

We suspected the guards for tiny clumps. They were over half of it, but the largest single cause was older. Version 6 divides the tolerance by
1 + (sum of the pulls) / |a| + ..., to mend shells and zoom regions. That sum is about |a| even where nothing cancels, so every input got a finer tolerance.

| Version | Interactions, weighted by their cost | Errors in 1e-4: median, 99%, 99.9% |
|---|---|---|
| 4 (488c0e0) | 177 | 6.7, 29, 49 |
| 5 | 185 | 5.9, 26, 47 |
| 6 | 207 | 4.7, 21, 37 |
| 9 (eb82e7a) | 210 | 4.7, 21, 37 |
| 10 | 189 | 5.8, 26, 46 |

## What each change gains

| Change | Bits | Gain |
|---|---|---|
| The remainder had spread a cell's hot fields over up to three cache lines, and they now fill one. Remainders are found for accepted sources, and no longer for all that are tested | The same | 4.6%; 3.1% with AVX2 |
| The guard for blurred pairs went over the pairs of wide leaves a second time. The pair kernel now returns its least distance, and the guard runs only if that is small. The mean field of a leaf is found only if some field is weak | The same | 1.1%; 0.5% with AVX2 |
| A separation is converted in one instruction, and the next leaf is prefetched | The same | 1.3%; 0.9% with AVX2 |
| A particle's distance from itself no longer counts as a blurred pair. That had sent every wide leaf through the exact kernel | Version 10 | 20 ms of the exact kernel, and 108 ms at a softening of 6 pc, less the fast kernel's time |
| No remainders outside the softening, where half a grid step changes a pull by under 1e-4 | Version 10 | About 12 ms |
| Within the buckets, only what the pulls exceed 1.5 times the field by shrinks the tolerance, and it counts twice | Version 10 | 10% of the interactions |

Together they give these steps of `evolve --threads 1`, over eb82e7a's. Each run had a new seed, and timed two or three steps. The physics was optimised as in a release, and the command line around it was not.
A small program that only steps gave 0.81 for the first row, with both instruction sets.

| `merger` | AVX-512 | AVX2 |
|---|---|---|
| 2M particles | 0.85, 0.78, 0.85 | 0.85, 0.85, 0.86 |
| The same with a softening of 6 pc | 0.69 | 0.79 |
| 32M particles | 0.88 | 0.90 |

## What it does to the errors

Only the last change moves them. Where nothing cancels they are a little below version 5's, and so about a fifth above version 9's. The thick shell,
for which version 6 was made, keeps its 99th percentile. These are for all particles, against version 9 at an accuracy of 5e-5, in 1e-4. The limits are 10, 50 and 200.

| Input | Version 5 | Version 9 | Version 10 |
|---|---|---|---|
| Thick shell, 250,000 | 4.8, **57**, 167 | 3.6, 30, 82 | 4.2, 31, 87 |
| Thin shell, 250,000 | 1.9, 7, 12 | 1.7, 6, 10 | 1.7, 7, 10 |
| Cold sphere, 2M, step 90, softening 0.05 | 8.4, 35, 58 | 6.9, 29, 47 | 7.9, 34, 56 |

The two constants were chosen on these inputs, two smaller cold spheres and the merger. The accuracy tests, with their zoom region and their awkward inputs, had no part in that and passed unchanged.
Using the new rule above the buckets too saved nothing, and with a threshold of 2 took the thick shell's 99% from 35 to 40.

## What lost

- **Pairs only for the particles that refuse a multipole** (commit 5b6674e6, removed in 83f4fcbc). The others get a masked M2P. The sources go in the lanes, and each target has 16 partial sums,
  which are added in a fixed order, so all instruction sets gave the same bits. It halved the work of the old kernel, from 239 to 118 ms, but the new one took 104,
  and its lists, sums and multipoles about 75 more. With AVX2 it was a tie at best. It also raised the median error from 4.7e-4 to 5.6e-4. A lone pair of vectors needs 13 loads and 4 stores.
- **A kernel that hopes to need no spline,** and starts again if it does (commit 83f4fcbc, removed in 09b9905e). It has 19 operations a pair in place of 23, but took 231 ms against 206.
  Weighting a leaf of equal masses only once saves one more operation, and took 246. We guess that the wrong guesses and the larger code cost more than they save.
- **Summing the sources' places in place of the separations** saves two subtractions a pair. It gained 4 ms of 201, which is not worth its rounding.
- Converting integers by halves in the energy sums gained 3 ms with AVX2, and lost as much with AVX-512. Allocating a wide leaf only once was 2 to 8 ms slower.
- Other ratios for opening (1 to 2), and other mixes of tolerance and graininess, gave the same cost at the same error, within 2%.

## What is left

Of a step of 683 ms, pairs take 201, M2L 87 and M2P 22. The tests take 77, the lists about 80, and the k-d trees 75. The sort, the kick, the drifts, the digest and the energy take the rest.
By the counts of operations, the two multipliers need about 260 cycles a particle, which is 170 ms at 3.1 GHz. So on this machine, whose cores were shared, a step is still four times its roofline.
In the lists and the trees, no single line takes over 1%.

The *gap rule* would widen the opening angle where the boxes of two cells are apart. It was not built. An angle of 1.3 with no guard at all shows about the most that it could save at today's
tolerance: 5% of the interactions with 2M particles, and 11% with 12M, where it doubles the 99.9th percentile. It needs a box in every cell that is sent, and promises most above 100M particles.
Computing the near field while a server waits for the top of the tree was not tried either.
