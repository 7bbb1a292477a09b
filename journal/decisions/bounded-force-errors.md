# Bounded force errors

**The problem.** Thin discs, shells, compact clumps and then [satellites](../bugs/closed/satellites-missed-the-accuracy.md) each missed `--accuracy`. Each time a constant was fitted to the inputs at hand, and the next tester broke it.
The test for accepting a cell was an estimate, which a cell with the wrong contents could exceed a hundredfold. And nothing allowed for an error that all particles of a compact system share.

**The choice.** Physics version 13 accepts a cell by [a bound](../../docs/internals/gravity.md#the-walk) that holds for any masses within its radius. It needs only the radius and the rms radius, so cells and their form on the wire are as they were.

## The bound

The terms beyond the quadrupole sum to at most 4 m ⟨|x|³⟩ / (D³ (D − r)²). We use ⟨|x|³⟩ ≤ r ρ², and write g² = D² − r² for the distance. The ratio of that expression to m r ρ² / g⁵ is then at most 4 (1 + θ)^2.5 (1 − θ)^0.5, which never passes 8.3.
For the end of the local expansion the like factor is (1 + θ)³ (1 − θ), which never passes 1.7. Neither needs a square root, and the fixed angle is not needed any more.

Neither the third nor the fourth derivative of the softened force exceeds Newton's at 0.63 of the spline's reach, so that distance takes the place of any smaller one. The walk before had fitted 0.58.

These fitted parts are gone: three angles, the weight of small sources, four weights for flat cells and flat buckets, the extra tolerance of sparse leaves, a second set of criteria for large runs, and the crude pair law.

## What is still measured

A bound of each error is no useful bound of their sum, since a particle has a few hundred, which mostly cancel. So the size of the tolerance is still a measured number, and so are its shares for large targets and for shared errors.
What has changed is that no single interaction can be far above its tolerance. So the hardest input is now one in which *every* cell is as lopsided as the bound allows, and the errors line up. That is a lattice of tiny clumps, whose cells hold parts of several.

We chose the numbers on 94 inputs: 16 drawn scenes, and 78 that were made to be hard. Those were 24 dwarfs, 8 swarms of satellites, 20 sets of clumps, and shells, sheets, rings and discs.
Errors are the greatest share of a limit in any of them, with the rounding of the kicks, which alone takes 0.3 of the median's. Work is the walk's count for each particle of a merger of two million.

| Test for a cell | Inputs over a limit | Worst median | Worst 99% | Work |
|---|---|---|---|---|
| Version 12 | 10 | 3.15 | 2.09 | 253 |
| The leaner walk as it was fitted, on the first 79 inputs | 6 | 1.49 | 1.39 | 192 |
| The bounds, with a tolerance of 2.5e-3 (chosen) | 0 | 0.74 | 0.74 | 275 |
| With 1.2e-3, on the lattices alone | 0 | 0.55 | 0.52 | |

Each part was also varied by itself, on the first 79 inputs and about nearby values.

| Change | Effect |
|---|---|
| Half of the gap's convergence term | 16% less work, and the worst 99% rises from 0.58 to 0.87 |
| No tighter octupole for compact targets | 6% less work in the merger and 20% less over all inputs, and the worst median rises from 0.59 to 0.80 |
| The whole tolerance for lanes above the leaves, in place of 0.6 | 2% less work, and the worst 99% rises from 0.58 to 0.77 |
| Fixed angles beside the bounds | No change, so they went |
| Weights for flat cells and buckets | About what the same work buys through the tolerance, so they went |
| No allowance for pulls that cancel | 5% less work, and the worst 99% rises from 0.58 to 0.83 |

**The margin is thin in such lattices.** After the constants were chosen, we searched 40 more sets of clumps that are about as far apart as their softening. None missed, but a lattice with 26 particles in each clump had 0.97 of the median's limit, and the next 0.87. A tester then found that [a stretched one misses](../bugs/open/stretched-lattice-misses-the-median.md).
A core of 0.5 in place of 0.63 lowers that to 0.80. It costs nothing in the merger and a sixth in those inputs. With an octupole share of 0.3 as well, it is 0.74, for 9% more work in the merger. Neither is in the product, since the survey has not been repeated with them.

**The drawn scenes are a weaker test than the hard inputs.** Release 0.8 meets the limits in the first 100 of the survey's 304, with at most 0.72 for a force. With an earlier form of the generator, its forces missed in one of 160, and its potentials in three. So the tests also hold the scenes that are known to be hard.

## Wide leaves

The tighter octupole made a step 2.3 times as long as in version 12 for a thin disc in a coarse halo, and 3.5 times for a dwarf. The halo's leaves were refused as multipoles, and a leaf cannot be opened, so each met thousands of small leaves as pairs.
In a large run, such a leaf's particles now act on a lane's expansion one by one (`walk/wide_leaves-inl.h`). A particle has no octupole, so nothing is shared. The disc's work fell from 1,357 to 600 and the dwarf's from 761 to 230, with the same errors.

## Is the leaner walk still the quicker one?

These are CPU nanoseconds for each particle, the least of three or four passes on a busy machine, with the bounds and before the wide leaves.

| Input | Particles | With packets of leaves and the lean pair law | Without |
|---|---|---|---|
| Merger | 2e6 | 423 | 503 |
| Merger | 1e6 | 481 | 546 |
| Plummer sphere | 1e6 | 451 | 572 |
| Collapse | 1e6 | 641 | 688 |
| Thin disc | 1e6 | 1,476 | 1,601 |
| Seven inputs, geometric mean of the ratio | 2.1e5 to 2.5e5 | 1.00 | 1 |

So it stays from 200,000 particles on, where it is even, and gains a tenth to a fifth from a million. Its fitted tolerances were most of its former gain: that walk took 0.78 of the time of release 0.8 on `merger`, and version 13 [takes 1.10](../../docs/concepts/validation.md#what-the-accuracy-costs).
The crude law went, since nothing bounds its error of 3%, and by its own figures it saved about 1% of a step.

**On a pool.** In `force_bench` on `merger` with eight million particles, 16 servers send each other a quarter more bytes of cells, in 8% more messages. With 200 servers, each has 176 peers in place of 133. Those figures are from before the wide leaves, and no pool of real machines has run version 13.

## Options that were not built

- **A run that measures its own error.** A tolerance that is kept with the run changes the log, the snapshots and every replay. A probe in each bucket needs no state, but costs about a tenth by itself, opens remote cells that no server can foresee, and its 16 particles cannot see a 99th percentile. The bounds cost less than that.
- **True octupoles in the cells.** They would tell a lopsided cell from an even one, for which the bound is about four times too high. That is the way to win back the work. It needs seven more numbers in a cell that has no room, and on the wire.
- **A tolerance by a lane's share of all particles,** which the tester proposed. A compact dwarf is divided into many small lanes, which each accept the same cell with the same error. The ratio of the radii sees that, and the share does not.

## Wrong guesses

- We halved the share of a force or a potential that the lean law may give before a leaf sums its pairs again. No force gained by it, and runs of 200,000 particles took up to a third longer, so the limit is as it was.
- The lattices of clumps seemed not to follow the tolerance, so we blamed the fast pair kernel, whose fit is off by 5e-4 at small distances. A fit with ten terms, good to 9e-5, changed no error by over 1% of a limit. Two changes of the tolerance had cancelled. Five inputs that were made for that fault did not show it either, so the finer kernel went.
- The forecast of remote cells first sent 80% more bytes than version 12, and needed half as many messages again. It used one tolerance for a bucket, its lanes and its leaves. With one for each, it is 23% more bytes.
