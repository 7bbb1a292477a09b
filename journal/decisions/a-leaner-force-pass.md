# A leaner force pass

This walk was never released, and "version 12" below means it. It became version 13, where [bounds](bounded-force-errors.md) have replaced its fitted tolerances and its crude law.

**The problem.** On real machines, 30% less CPU made steps 20% shorter, and the force pass is nine tenths of `evolve`'s step. The target was 1.5 times the speed of release 0.7 on one thread, with an aim of 2, at the same promised accuracy.

**The target is missed.** One thread of `evolve` on `merger` with two million particles is 1.30 times as fast as release 0.7 with AVX-512, and 1.25 times with AVX2. Each was measured once, as the median of a few steps.
The evolved thin disc gained 1.40 before the mends below, and was not timed again. Nor were 32 million particles timed. [The last section](#the-roofline-and-what-stands-in-the-way) has the cause of the miss.

Times are CPU milliseconds for one step of `merger` with two million particles, on a busy Emerald Rapids whose other hardware thread was always in use. One vector operation of 512 bits then takes about 0.29 ns, which is the limit used below.
Builds that are compared ran at once on one core, and a ratio is good to about 3%. Errors are medians in 1e-4, where the limit is 10. They are of every particle, against a walk at an accuracy of 4e-5, whose own median error against direct sums is about 0.1.

## What each change gains

| Change | Bits | Gain by itself |
|---|---|---|
| Plain sums guard a slice's memory, and it is hashed once a step | The same | 60 to 45 ms |
| Tolerances that are wider for round cells than for flat ones | Version 12 | A fifth of the interactions. A leaf meets 27 leaves as pairs in place of 32, and 24 cells as multipoles in place of 30 |
| Pairs from dot products, with staged sources | Version 12 | 102 to 86 ns for two leaves inside the spline, and 86 to 80 outside. Nothing with AVX2, where the multipliers bind |
| The crude law, for light sources outside the spline | Version 12 | Then to 69 ns, and from 157 to 130 with AVX2 |
| The leaves of a packet share its queue, and test a vector of sources at a time | Version 12 | 104 to 60 ms |
| A packet's test with 21 operations in place of 27 | Version 12 | 66 to 55 ms |
| A cell's sizes get a loop of their own | The same | 50 to 45 ms |

**Three more changes are in commit fbcdc4c5, and not in the product.** They are M2L with a tenth fewer operations (110 to 101 ms), an angle of 1.05 in round packets (1% of the walk by counts, and about 5% with 16 million particles), and the Newtonian kernels from three kernel sizes in place of four (3% of the thin disc's walk).
No input of the survey used over 0.85 of a limit with them. They change the bits, and the tests have not run on them. The first came in later, with [another mend](../bugs/closed/satellites-in-a-strong-field.md), and [the second is unsafe](the-cpu-of-a-large-pool.md#a-looser-walk-for-large-runs-lost).

**The pair kernels.** On Intel's cores every vector operation takes one of two ports, so additions are not free as they are on Zen 5. The kernels therefore save operations of all kinds.
A squared distance from dot products takes four in place of six. That had [lost before](pipelines.md#what-lost), in the source's frame. It wins in the target's frame, where the sums run on from one source to the next, and where the mass is multiplied into the source once.
The crude law takes the weight from the bits of the squared distance in three integer operations. Its error is a sawtooth of 3% rms.

A third law, the product of guesses at the inverse and its root, has 2% of error for one more operation. It gained less for each unit of error than either of the others, and was dropped.
The crude law does not pay at equal error on `merger`. It pays because its error is known beforehand, and is negligible in the faint systems that limit the tolerance. So it spends margin that the tolerance cannot.

## The accuracy

The constants were fitted by linear programming on 20 inputs, to a median of 8.0. **On 29 new inputs, that fit missed,** as such fits have before: a thick shell of 800,000 particles had 10.3, and three more inputs came within 5% of a limit.

- In soft, heavy discs and shells the crude law's errors added up, since a leaf far smaller than the spline meets only a narrow range of distances.
- The thick shell had no single cause. The tolerance fell by a fifth for it, which costs about 7% of the walk on `merger`.

**An independent tester (a model) then found three more faults,** with inputs of its own and direct sums.

| Input | Fault | Mend |
|---|---|---|
| Hundreds of clumps, each smaller than the softening | A 99th percentile of 1.7e-2. Version 11 misses too, with up to 2.7e-2. All pairs between two clumps have one distance, so a cheap kernel's errors do not cancel | A leaf checks afterwards what share of its force each law gave, and otherwise sums its pairs again with the fast kernel. Version 12 no longer has the rough kernels |
| A thin, self-gravitating ring | The potential was off by 5e-3 on average, so the reported energy drifted by 1e-2. The lean laws' potential is right only on average over the whole spline | A leaf under 0.6 of the spline's reach keeps the fast kernel, as in version 11 |
| Clumps on a grid | Up to 1.3e-2. The pulls cancel there and the errors do not, so the check above is blind | The crude law stays out of the spline |

**Before these mends and the lower tolerance, the step was 1.43 times as fast as that of 0.7.** So the accuracy took back about a quarter of the gain. An angle of 1.05 everywhere had also used 0.92 of a limit in a thin line, so it is 0.95.

These are the results of the last survey of 85 inputs, before the kicks are rounded. It ran with the three further changes above. An earlier survey without them, and with an angle of 1.05 everywhere, had about the same medians. Nearly all of these inputs have by now had a part in some choice, so they are no independent check.

| Inputs | Median | Greatest share of any limit | That share with version 11 |
|---|---|---|---|
| `merger`, `plummer`, collapses and the evolved `galaxy` | 4.3 to 5.2 | 0.52 | 0.34 |
| Discs, slabs and cubes | 4.6 to 6.7 | 0.67 | 0.67 |
| Rings, streams, a spiral and a line | 3.0 to 7.0 | 0.70 | 0.83 |
| Shells and caps | 2.5 to 8.3 | 0.83 | 1.29 |
| Compact clumps and lattices | 2.1 to 8.5 | 0.85 | 5.0 |

**A fault of the bits.** The choice of a law reads a source's heaviest particle, which a remote leaf lacked if it was filled in later. A pool could then differ from `evolve`. The test on random cuts had passed, and the simulator found it once more cells came late.

**The forecast of remote cells** needed a smaller margin. These are 16 simulated servers with 16 million particles and a delay of 20 ms, in one pass.

| | Messages | MB | Mean wait, ms |
|---|---|---|---|
| Version 11 | 564 | 50.5 | 27 |
| Version 12 with the old margin, 0.6 | 662 | 44.0 | 33 |
| With 0.45 (chosen) | 504 | 46.5 | 20 |

## A tolerance from measured errors

`merger` still uses little more than half of its limits, so a run that knew its own error could save a further fifth of the walk, or about 14% of `evolve`'s step. We did not build it.

- A tolerance that is kept with the run must be known to every replay, reversal, branch and export. A reversed run needs the whole schedule of changes, and a run from an export needs it from the file. That changes the log, the catalog and the snapshots.
- A sample in each bucket needs no state. But 16 scattered particles meet about 480 leaves and 1,500 cells in a fine walk, which is 9% of the bucket's work by our count, and opens more remote cells. A bucket that fails then walks twice. Little would be left.

## What failed, and wrong guesses

| Idea | Result |
|---|---|
| Splitting cells into thirds where that makes the leaves more like cubes | 4% more work. We had expected a tenth less. The cells in between probably become longer |
| Splitting across the axis of the greatest variance | Under 1% less work |
| A tolerance that falls with the number of sources that a packet inherits | It lowered the errors of discs and rings, and not that of the thick shell |
| One that falls with the net pull of those sources, or with its anisotropy | It lowered `merger`'s error by more than the thick shell's |
| Opening all small cells in the packet, so that leaves need not | The same work, and the worst part of three inputs missed by half |
| An angle of 1.05 for the tests on particles too | 0.5% less work |
| The crude law for every source whose centre is far from the targets | 1.5% less work, and a tenth more error in a lattice |
| A tolerance that falls with the flatness of the cell above the bucket | 3% less error in the thick shell, for 2% more work there |
| The crude law inside the spline, for round sources only (commit c19bb1ce) | 2% less work, and grids of clumps came to 0.89 of a limit |
| The CPU's gather instructions for making leaves | 4% of the trees, or 0.5% of a step |
| Five other ways to prefetch cells and leaves | All within 1.5%. The wait only moves |

Two faults of the compiler cost more than any of these gained. It kept the kernel's sums in memory while a rare call stood in their loop, and it ignored the unrolling of a loop once its function became a template. Each took 50 to 80 ms until the profile showed it.
The first test on the portable instruction set found that the potential differed there, since a mask was not shifted for vectors of under four lanes. The older tests had missed the new code, because their outliers keep a run off it.

## The roofline, and what stands in the way

These are for one leaf of 16 particles of `merger`, at commit fbcdc4c5. The times are those of a whole step under the profiler. The limit is the count of vector operations at 0.29 ns each.

| Part | Count | Operations each | Limit, ms | Measured, ms |
|---|---|---|---|---|
| Leaves as pairs, with the fair law inside the spline | 12.3 | 305 | 136 | 139 |
| Outside it, with the crude and the fair law | 7.7 and 3.7 | 220 and 270 | 98 | 100 |
| With the fast kernel | 3.3 | 480 | 57 | 60 |
| Cells into expansions (M2L) | 24 | 108 | 94 | 104 |
| Cells on particles (M2P), and the expansion on them | 12 and 1 | 42 and 90 | 22 | 33 |
| A packet's tests, and its tolerances | 41 and 9 | 21 and 25 | 39 | 66 |
| A leaf's tests | 35 | 12 | 15 | 55 |
| Queues, and storing the forces | | | | 52 |
| Second walks | | | | 25 |
| The sort and the trees | | | | 135 |
| Drifts, kick, digest and energy | | | | 85 |

**The kernels are at the limit of the vector ports,** and are half of a step. They can shrink only through fewer interactions, and the error goes as the work to the power -1.7.
The thick shell and the grids of clumps use 0.85 of the limits, where `merger` uses 0.5, and no sign that we tried tells them apart beforehand. That gap is worth about a fifth of the walk.
The rest is some thirty short loops, none above 7% of a step. Even if all of them took half their time, the step would be only 1.7 times as fast as that of 0.7.
