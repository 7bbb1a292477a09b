# Fewer bytes in a step

**The problem.** On real one-core machines the mean server takes twice the step of `evolve`, and [a megabyte costs it about 10 ms](../trials/packets-of-a-step.md). We aimed for 5.0 bytes sent a particle and step in a healthy pool of six, and at best 4.0.
**They fell from 7.0 to 5.15, and the CPU outside the walk by 14%.** So both aims were missed. These figures are from before version 12's walk was changed.

## Where the CPU and the bytes go

Six one-thread servers ran `merger` with 12 million particles, each pinned to a core, and `perf` sampled steps 12 to 32. Release 0.7 and the new program ran at the same time, once, on a crowded Xeon virtual machine.
A quiet one takes about half as long, and like runs differ by a tenth. So the walk, which is the same in both, shows the scale. Times are CPU milliseconds for one server's step.

The limits are estimates for that crowded machine. One core streamed 12 GB/s there, and did about one vector instruction in a cycle.

| Part | 0.7 | Now | Limit | How the limit was counted |
|---|---|---|---|---|
| The walk | 565 | 575 | | |
| The tree | 133 | 134 | | |
| Drift, kick and energy, with the sums against flipped bits and the digest | 108 | 94 | 45 | Two passes move 480 MB, and the arithmetic takes about as long and could overlap |
| Masses' lost digits | 33 | 3 | 1 | One pass over 16 MB |
| Coding cells | 30 | 30 | 12 | The reader builds 22,000 leaves and 55,000 parents, as the tree does |
| Choosing cells | 27 | 22 | 6 | 110,000 cells, each against three blocks of targets, with no waits |
| Copies and `malloc` on the step's thread | 30 | 28 | 3 | Each byte that is sent or received, once |
| Hot slices | 17 | 16 | 5 | Four changes in each pass through memory |
| Finding and moving migrants | 15 | 10 | 4 | One look-up for each particle, in the cache |
| Coding kicks | 13 | 11 | 4 | Five instructions a particle |
| Network thread, with TLS | 34 | 28 | 10 | The cipher and one copy, for 21 MB |
| Audits of others, and the scrub | 23 | 25 | 15 | 1% of a walk, and replaying 4 MiB in each second |
| Event loop; writing | 16; 7 | 14; 6 | | |
| **All** | **1,105** | **1,040** | | |

The rows from the cells down are what a pool adds to `evolve`. They fell only from 212 to 190 ms. The other gains help `evolve` too. Peak memory fell from 461 to 426 bytes a particle.

| Bytes for a particle and step | 0.7 | Now |
|---|---|---|
| Records | 3.32 | 2.48 |
| Cells | 3.08 | 2.20 |
| Migrants, who were 1.6% in both runs | 0.31 | 0.26 |
| Audits and the rest | 0.29 | 0.21 |
| **Sent** | **7.00** | **5.15** |
| Written | 6.61 | 4.94 |

A trial build with a looser walk for version 12 sent 4.67 bytes, of which cells were 2.01. That was one run with two servers on each core, in which only 1.2% migrated. With 1.6% it would be about 4.9.

## What each change gained

| Change | Its own gain | Bits |
|---|---|---|
| Kicks of 11 bits in place of 13 | 0.7 bytes, sent and in each copy, by an earlier study of real kicks | Version 12 |
| A built-in model's first velocities end in 20 zeros | 7.5 bytes of a packed particle's 30. That is about 0.2 bytes of a step, and a quarter of each base and copy | Version 12 |
| Cells are coded against the cell before, and large ones drop their remainder | A server's cells fell from 4,237 to 3,236 kB, and its summaries from 3.2 to 2.2 kB, in `force_bench` with six servers of a million | Only the remainder |
| A closer forecast of the cells that a walk opens | 11% of the bytes in the counted pool, for 3% more messages | Same |
| Lost masses come from a table, and only when a direct sum needs them | 29 ms | Same |
| Both children of a cell are tested at once, and forecasts skip the server's own cells | 5 ms, with the forecast above | Same |
| Migrants are found while the drift has their chunk in the cache | 4 ms | Same |
| Kicks are coded in pairs, against predictions that are made a chunk at a time | 2 ms, with the coarser kicks | Same |
| The sums against flipped bits read all columns in one loop | 19 to 15 ms for a pass, in a loop by itself. Prefetching gained nothing beside that | Same |
| An audit's sample is walked on all threads | Not timed, as we had no quiet cores. About half of its 5 to 7 ms for two million particles stays serial | Same |

**Eleven bits add a median error of 3e-4, in quadrature,** and next to nothing at the 99th percentile. The walk may therefore err by 8.3e-4 where it could by 8.8e-4, which we estimate to cost it 2%.
Ten bits would save 0.3 bytes more, and cost the walk about a tenth. Small runs keep 13, since single orbits matter there, and so do finer accuracies.

## The forecast sent twice what was needed

We counted what the walks really opened. With twelve servers of 250,000 particles, they opened 62,000 remote leaves and were sent 120,000. The forecast had judged each bucket by its own field, though its leaves have a sixth of that and a wider tolerance.

| `force_bench`, four servers of two million, no delay | Messages | Cells, kB |
|---|---|---|
| As it was | 9 | 4,758 |
| **A fifth of the bucket's own field** | 9 | 4,492 |
| Particles are 2.5% of the radius inside the box (**we took 2%**) | 11 | 4,449 |
| A margin of 0.8 on the tolerance, in place of 0.6 | 10.5 | 4,527 |
| Lanes of 0.8 times the size | 10.5 | 4,662 |

All four together, and a little bolder, saved 21% with six servers, but took 59 messages in place of 13. A miss late in a walk costs a round trip, so we stopped at the first two.

## What failed

- **We first dropped the remainder of every cell whose rms radius was over 8,192 grid steps.** `HoldsInTinyClumpsAndOlderVersionsDoubtWhereTheyMiss` failed: a little dust makes a tiny, heavy clump's cell wide, and inside the softening that cell acts on the clump itself.
  A cell must now also be wider than the core of every kernel, so that it never acts from nearer than its radius.
- We expected to round centres and quadrupoles, as the study's prototype did for 10 ms. By our count, a lossless code comes within about 3 bytes of its 18 for a closed cell, so nothing else is rounded.
- We expected the new code to be quicker too. It takes as long as the old one for fewer cells.

## What stands in the way

- **Leaves are four fifths of the cells' bytes,** at about 21 bits for a coordinate. Twelve would do for the first walk, and would save about 0.6 bytes. But second walks and direct sums need the exact places, so every leaf would need two forms, and those walks another round trip. We did not build that.
- **Kicks are within 0.3 bytes of their entropy** under the best predictor that the study found. A better code changes the stored format and all its readers. With both, a step would still send about 4.3 bytes.
- **The CPU's profile is flat.** Outside the walk and the tree, the largest function is the first read of a slice from memory, and no other takes much over 1% of a step. Drifting in the kick's pass would save one such read, but bases, copies and rewinds need the particles between steps.
- Hot slices and audits run mostly while the step waits, and the scrub in the background, so making them cheaper would hardly shorten a step.
