# A leaner force pass

**The problem.** On real machines, 30% less CPU made steps 20% shorter, and the force pass is nine tenths of `evolve`'s step. The target was 1.5 times the speed of release 0.7 on one thread, with an aim of 2, at the same promised accuracy.

Times are CPU milliseconds for one step of `merger` with two million particles, on a busy Emerald Rapids whose other hardware thread was always in use. One vector operation of 512 bits then takes about 0.29 ns, which is the limit used below.
Builds that are compared ran at once on one core, and a ratio is good to about 3%. Errors are medians in 1e-4, where the limit is 10. They are of every particle, against a walk at an accuracy of 4e-5, whose own median error against direct sums is about 0.1.

## What each change gains

| Change | Bits | Gain by itself |
|---|---|---|
| Plain sums guard a slice's memory, and it is hashed once a step | The same | 60 to 45 ms |
| Tolerances that are wider for round cells than for flat ones | Version 12 | A fifth of the interactions. A leaf meets 23 leaves as pairs in place of 32, and 24 cells as multipoles in place of 30 |
| Pairs from dot products, with staged sources | Version 12 | 102 to 86 ns for two leaves inside the spline, and 86 to 80 outside |
| The crude law, for light sources | Version 12 | Then to 74 and 69 ns. With AVX2, from 193 to 134 inside the spline |
| The fair law for dense leaves too, and limits that go by the heaviest particle | Version 12 | Leaves with the old fast kernel fall from 3.2 to 1.2 a leaf |
| The leaves of a packet share its queue, and test a vector of sources at a time | Version 12 | 104 to 60 ms |
| A packet's test with 21 operations in place of 27 | Version 12 | 66 to 55 ms |

**The pair kernels.** On Intel's cores every vector operation takes one of two ports, so additions are not free as they are on Zen 5. The kernels therefore save operations of all kinds.
A squared distance from dot products takes four in place of six. That had [lost before](pipelines.md#what-lost), in the source's frame. It wins in the target's frame, where the sums run on from one source to the next, and where the mass is multiplied into the source once.
The crude law takes the weight from the bits of the squared distance in three integer operations. Its error is a sawtooth of 3% rms. With lengths in units of the spline, that sawtooth has a fixed place, so it was fitted together with a straight line in place of the parabola, at no further loss.

A third law, the product of guesses at the inverse and its root, has 2% of error for one more operation. It gained less for each unit of error than either of the others, and was dropped.
The crude law does not pay at equal error on `merger`. It pays because its error is known beforehand, and is negligible in the faint systems that limit the tolerance. So it spends margin that the tolerance cannot.

## The accuracy

The constants were fitted by linear programming on 20 inputs, to a median of 8.0. **On 29 new inputs, that fit missed,** as such fits have before: a thick shell of 800,000 particles had 10.3, and three more inputs came within 5% of a limit.

- In soft, heavy discs and shells the crude law's errors added up, since a leaf far smaller than the spline meets only a narrow range of distances. It now needs a leaf of 0.6 of the spline's reach.
- The thick shell had no single cause. The tolerance fell by a fifth for it, which costs about 7% of the walk on `merger`.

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
| Five other ways to prefetch cells and leaves | All within 1.5%. The wait only moves |

Two faults of the compiler cost more than any of these gained. It kept the kernel's sums in memory while a rare call stood in their loop, and it ignored the unrolling of a loop once its function became a template. Each took 50 to 80 ms until the profile showed it.
The first test on the portable instruction set found that the potential differed there, since a mask was not shifted for vectors of under four lanes. The older tests had missed the new code, because their outliers keep a run off it.
