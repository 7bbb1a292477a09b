# Keeping queries cheap

Queries scan small sketches instead of building trees, and a bucket of CPU seconds, packets included, bounds their share.

Figures marked *local* are from a shared 32-core AMD EPYC virtual machine with up to four times as many runnable threads
as cores. The same benchmark varied up to eightfold there within half an hour, so they show only large differences.
`bench/query_bench.cpp` times the kernels, and `bench/query_load.py` the whole.

## The share

Threads of low priority starve on a one-core machine that always computes. So queries run at ordinary priority, a slice at
a time, and pay into a bucket that refills at a tenth of the server's threads. Small ones go first, then the user who has
used least.

The first version charged thread time and 3.5 ns a byte, and let each holder queue or refuse by itself. On 64 one-core
machines with 2M particles each and a step of 1.11 s:

| Load | Small queries, median and 99th percentile | Projections, 99th | Refused | Steps lost |
|---|---|---|---|---|
| 20 a second | 43 ms, 451 ms | 721 ms | | 9.0% |
| 200 a second | 99th: 1.4 s | | 38% | 37% |

A tenth of each server should never have cost 37%. A packet there takes about 0.3 ms and a megabyte 10 ms, on threads that
were not metered; relays forwarded without asking the bucket; and a wide query refused by one hot server had already been
done by all the rest. Since commit 243d023 every packet is charged, and a wide query climbs to the top of the tree, which
admits it for all or refuses it before any work is done. [The manual](../../docs/concepts/performance.md) has the current figures.

## Rebuilding slices

We had blamed the hot places for what queries cost. A profile of three local servers of 2M particles, each held to one
core, showed otherwise: about two thirds of the queries' CPU went to rebuilding slices, and at only 5 queries a second the
pool could not recover. A busy owner's queries went to its followers, which rebuilt those slices from their bases, became
busy in turn, and passed their own on. Two changes followed, and were measured together:

- A busy holder is relieved only if the pool has eight servers for each busy one, or the slices are small.
- Up to eight changes are replayed in one pass over a slice (`src/dynamics/replay.cpp`), since a pass is bound by memory.
  In `store_bench`, loading a slice from its base went from 94 and 93 ms to 65 and 75 ms.

| Local, 40 s at 5 queries a second | Small queries refused, of about 176 | 99th percentile |
|---|---|---|
| Before, three runs | 132, 118, 94 | 5.6, 6.1, 6.5 s |
| After, two runs | 0, 0 | 0.44, 0.19 s |

What is left is spread thinly, and the largest part is the copy that [looking ahead](what-latest-means.md) makes. An owner
could hand its particles over at the commit and replay nothing. That was not tried, as it would tie queries to the pipeline.

## Finding particles by place

A slice is in its stored order, not a spatial one, and is replaced every few seconds, so an index has to pay for itself
within a few dozen queries. A tree or a sort by cell was not built: a scan of a slice is already under a millisecond.

| Local, 16 servers of 2M at rest, 20 queries a second | The scan's share of all CPU |
|---|---|
| 64-bit positions, a loop that the compiler did not vectorise | 33% |
| The same, vectorised (commit 0171e1b) | 17% |
| 16-bit sketches, with an exact test on the edges only (kept) | 3% |

Part of that gain is not real: reductions must read the full positions anyway, and now pay for the cache misses that the scan
used to take. For a cutout it is: a scan of 2M particles took 5.9 ms without sketches and 2.2 ms with them, back to back.
Making them costs 3 to 11 ms a step.

## Finding particles by ID

IDs are scattered over all slices, so each list reaches every server, in one message each. A slice gets an open-addressing
table when it is first searched, with spare hash bits in each slot, so an absent ID costs one cache miss. Locally, 1,000 IDs
in 2M particles take under 0.1 ms, and the tables 8 to 17 ms a step. With a full 64-bit mixer as the hash they took 23 to
31 ms; one multiplication is cheaper, and runs of IDs then collide less.

## Reductions

Sums, profiles, histograms, projections and the shrinking spheres that find centres are all one kernel. Masses are summed
in fixed point and moments in [reproducible sums](reproducible-sums.md), so the split cannot show.

Vectorising everything, with the CPU's gathers and a table for logarithmic bins, was a wrong guess: a profile of 2M
particles went from 21 ms to 33 ms. Plain loops for the gathers, a vectorised logarithm, and one branch-free pass for the
sums gave 13 ms (all local).

A picture is sent as its pixels that are not zero. Most hold a few particles of one mass, so they are sent as multiples of
a unit that the encoder finds as it goes: one byte for such a pixel, where the plain mass took six.

## Potentials

Storing them with kept steps would need a further force pass in the protocol and a new kind of record. Instead each holder
runs the ordinary solver on each slice, with the targets as massless tracers, and the parts are added. That works for any
stored step and costs nothing until someone asks. But it costs every server a force pass for each query, and the last digits
depend on the split.

## The leader's share

On 600 real machines, 20 queries a second went well for 35 s. From then on a quarter of the lists of IDs and of the projections were refused, and
many others took 1.7 s, which is the longest wait for a bucket in debt. Cutouts were never refused, and the 32 servers that we sampled had used
only 3 to 6% of their cores.

We first blamed the balancer's large moves, which make holders rebuild their slices, and nearly deepened every bucket. But only wide queries
suffered, and all of those are admitted by the top of the tree. It also merges sixteen pictures for each projection. A bucket that lasts 35 s means
a demand of about 14% against a share of 10%, so a deeper one would only have lasted longer.

The balancer gives the leader of a large pool little to compute. So its share now grows by one part for every 200 members, up to three times the usual.
It is still the gate for the whole pool, so a flood of wide queries can now cost the others more than before. That has not been measured.

| 80 real machines, 30% of them slowed, 115 s | Before (ddb9f91) | After |
|---|---|---|
| Small queries refused, of about 2,200 | 128 | 0 |
| Their 99th percentile | 1.07 s | 0.55 s |
| Projections refused | 24 of 55 | 0 of 40 |
| Steps an hour | 3,017 | 2,899 |

That is one run of each, and by chance the second drew fewer projections, which flatters it. A second pair was lost to mistakes in our script.
