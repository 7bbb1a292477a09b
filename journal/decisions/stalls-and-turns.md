# Stalls and turns

After [the pipelines](pipelines.md), the targets still needed about a quarter off a small pool's step. These changes, with [the shared second walks](weak-fields-in-large-runs.md), take 4 to 5% off `evolve`'s step and 8 to 10% off the pass of three servers.
That is far short of it. They keep the bits. [The record](../../bench/records/timings.md#time-to-solution) has the whole table.

## Where a small pool's step goes

Three servers of two threads took 210 ms for 2M particles on a quiet Zen 3, where `evolve` took 150.

| Milliseconds | Pool | `evolve` |
|---|---|---|
| The walk | 115 | 113 |
| Sorts and trees | 22 | 21 |
| Drift and kick | 19 | 15 |
| Cells for others and from them, the top, hot slices, and starting jobs | 22 | |
| Migrants and audits | 7 | |
| Waits for migrants, cells and the top | 10, 11 and 5 | |

The pool keeps its cores 87% busy, since the network, the loop and the store fill the waits. Encryption is under 2% of its CPU time, and coding the kicks 1%.

## What each change gains

These are milliseconds of CPU time in a step of about 550, with AVX-512 on a very busy Zen 5. The builds ran at once on one core. Each is one comparison, and is good to about 2.

| Change | Before | After |
|---|---|---|
| Compressing a vector merges into its source, since the clearing form seemed to wait for its register. Splits also pass their part by reference | 37 | 31 |
| Four leaves go through each stage together | 86 | 81 |
| A packet's test finds distances two sources ahead | 43 | 40 |
| Loading a bucket is vectorised | 6.7 | 4.8 |
| New cells are prefetched (reading replies, on three servers) | 10.7 | 6.0 |
| The selector is written in Highway, has no division, and tests both children together (three servers) | 15 | 9 |
| A key takes two levels for each look-up | 3.9 | 1.7 |
| A wide leaf keeps a byte of each coordinate in place of eight. It takes 384 bytes in place of 1,024 | 13.6 | 13.9 |

**Turns end when mail comes.** A turn of the walk took 12 ms, and a follow-up request waited for the end of one on both servers. A turn now ends after 1 ms if a message has come, or if a job has missed cells and may miss more.
Requests are answered before long replies are read. In six runs each way, the wait for cells fell from 4.2–5.0% of a step to 2.8–3.7%. The host was too busy to show that in the step itself.

## What lost

- **Turns three times as long** doubled the wait for cells, and a step took 222 to 231 ms against 210 to 233.
- **No early tree** in a small pool took 227 to 237. No hedging, and huge pages for all of malloc's arenas, changed nothing.
- **400 summaries from each server** in place of 32 left the wait for cells as it was.
- **Three savings in commit f55f62f6** were within the noise: counting keys in vectors, finding the radii in a loop of their own, and skipping the sources that half a packet refuses with AVX2.
- **Deciding on pairs for each quarter of a leaf** was not built. We estimate 2 to 4% at equal error.

## What is left

With AVX-512, pairs are 28% of a step, multipoles 17%, tests and lists 22%, the sort and the trees 15%, and the drifts, kick, digest and energy 10%. A step of 360 ms at best is 560 cycles a particle, where the multiplications need 230.
The kernels are near that limit. The tests wait on chains of some 50 cycles. `driftwell run` also reads its key anew for each request, which is about 0.5% of a small pool's CPU time.

On 600 machines, the tree's phase took 0.12 s even with few particles. A whole pass of 30,000 particles on each of 600 simulated servers takes 18 ms a server, so the top of the tree is not the cause.
That phase also holds the early exchange of cells, which cost 30 ms for each MB there. We suspect the network's CPU time for the rest, and did not profile it.
