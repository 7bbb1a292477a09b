# The CPU of a large pool

**The problem.** [On 80 machines](../trials/days-on-80-machines.md#the-question-after-the-work-on-speed), [the leaner force pass](a-leaner-force-pass.md) made no more steps than release 0.7, although `evolve` was 1.27 times as fast. The mean server's forces even took 1.00 s in place of 0.90.

**There were two causes, and three smaller faults.** Mending those takes an estimated 20 ns from the 470 that a particle's step costs there. We found no safe way to make the walk itself cheaper.
Times are CPU nanoseconds for a particle, with AVX-512 on a crowded Emerald Rapids. Like runs differ by a tenth, so each gain is that of the functions concerned under `perf`.

## Why the gain did not show

**Other threads take more of the time that counts as forces.** In steps 12 to 19, before the researchers began, the second pair's forces took 0.68 s with release 0.7 and 0.645 s with the newer code. The researchers then added about 0.2 s to the first and 0.35 s to the second, and the process's CPU time rose likewise.

**In a large run, the walk had little left to lose.** Version 12 gained by wider tolerances. But the more particles there are, the fainter a leaf's own field is beside the whole, and then the opening angle decides. These are counts for one leaf of `merger`.

| Particles | Own field over the tolerance | Leaves as pairs | Cells on particles | Cells into expansions | A packet's tests | Median error |
|---|---|---|---|---|---|---|
| 2 million | 42 | 27 | 8 | 23 | 40 | 4.9e-4 |
| 32 million | 10 | 15 | 7 | 15 | 27 | 4.1e-4 |
| 160 million | 6 | 13 | 7 | 13 | 24 | 3.4e-4 |

In twelve regions of a run of 160 million, version 12's walk was 1.05 to 1.19 times as fast as version 11's, in three trials.

**Two of our guesses were wrong.** Dense leaves do not grow with N, since the softening follows the spacing: one list of pairs in 13 gets the fast kernel, where three in 27 did. And outlines make few walks repeat. In `force_bench` with 160 million particles on 80 servers, the tests and queues took about as long as in one process.

## What each change gained

None of these changes a bit.

| Fault | Mend | Before and after, ns |
|---|---|---|
| An outline tested each cell against all of a peer's targets, and its details did so again. Release 0.7 has no outlines | Both start from the targets that opened the cell | Choosing cells: 15 and 6, with six servers of two million |
| The two galaxies of a large `merger` have masses that round to one float, unless N is a multiple of 3. The table of lost masses then gave up. Every bucket fetched its masses again at random, and every leaf took them to the peers | One sequential pass lists them by slot | 8 and 1.4 |
| The sort skipped only those tables that lead to one particle of the server | Each block skips those that it shares | 17 and 5 with eight slices far apart, and next to nothing with one |
| Each bucket looked through its softening classes, even if the run has only one | It does not | About 2 and 0 |

The second fault shows with the 160 million particles of a day on 80 machines, and not with the 24 million of a local one.

## One thread against release 0.7

These are the ratios of the CPU seconds of `evolve`'s step, with both programs at once on one core. Each is of three pairs, but 32 million had one. The disc is `galaxy:n=2e6,disc_height=0.1` after 60 steps of 1 Myr.

| Input | AVX-512 | AVX2 | Target |
|---|---|---|---|
| `merger`, 2 million | 1.30 to 1.32 | 1.24 to 1.27 | 1.5 |
| The evolved thin disc | 1.24 to 1.27 | 1.20 | 1.25 |
| `merger`, 32 million | 1.20 | 1.17 | 1.25 |

## A looser walk for large runs lost

Commit 3d25d882 has it. The work is a sum of counts, weighted by their measured times. The errors are of 150 stretches of the curve, against a walk at an accuracy of 4e-5.

| `merger`, 160 million | Work | Median and 99%, in 1e-4 | The worst of 28 other inputs, with 4 or 16 million |
|---|---|---|---|
| Version 12 | 1 | 3.4 and 16 | A uniform ball has a median of 7.0 |
| An angle of 1 in place of 0.95 | 0.94 | 3.7 and 18 | **Compact clumps have 61 at 99%,** in place of 5. The limit is 50 |
| An angle of 1.2 | 0.81 | 4.5 and 24 | **One binary star in 1,000 loses its companion's pull** |
| The crude law inside the spline | 0.96 | 3.5 and 16 | With an angle of 1, a cube's median rises from 5.0 to 6.6 |
| Up to twice the tolerance for faint leaves | 0.95 | 3.7 and 18 | |
| Those two with an angle of 1 | 0.84 | 4.2 and 22 | The ball has 8.5 and 46, before its kicks are rounded |

All of it would shorten a server's step by about 8%. The angle has the largest gain, and cannot be had: once the spheres of two leaves may touch, two particles may be close and yet meet only as multipoles.
The survey did find [a fault of version 12](../bugs/closed/satellites-in-a-strong-field.md).

**The forecast of remote cells is at its knee too.** With 16 servers of two million, a server's walk opens 69% of the leaves that it is sent. A margin of 0.6 on the tolerance in place of 0.45 saved 4% of the bytes, for 21% more messages. A margin of 1 saved 11%, for 72% more.

## What stands in the way

The first column of times is from `force_bench --ic merger:n=160e6 --servers 80`, before the mends. The last two rows are from a real pool of six. The limits count vector operations at 0.29 ns each, which is one port of a core whose other thread is busy.

| Part | Measured, ns | Limit, ns |
|---|---|---|
| Pairs | 67 | 66 |
| Multipoles and expansions | 47 | 33 |
| Tests, queues and storing the forces | 55 | 15 |
| The sort and the trees | 72 | Not counted |
| Choosing and coding cells | 32 | 9 |
| Drifts, kick, energy, digest and the kicks' code | 60 | 25 |
| Other threads | 39 | |

- **The kernels are at the limit of the ports.** The rest is some forty short loops, and none is above 5% of a step. We read the samples of the six largest by instruction, and found no change worth over 2 ns.
- Building 16 leaves or parents at once, one to a lane, might spare 15 ns, by our count of operations. The reader of remote cells would have to defer its cells too, or keep a second copy of the arithmetic.
- With AVX2 the kernels take twice as long, and the step's thread 1.6 times.
- **A server's CPU is a small part of a step.** On 80 machines the mean server waits for 40% of it. Letting early servers walk before the top has come would use that time, but every tolerance follows from the top. It needs a new split of the force, and most of the wait comes before a server's tree is built.
