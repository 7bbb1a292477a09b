# Checking answers from logs, and physics version 10

This repeats [the independent check](checking-departures-and-doubt.md) on the release build of 3f26a607, with new seeds. Each run was made once, on an overloaded machine.
No confirmed data was lost. **`bound` gave two wrong answers, the forces missed their limits in shells, and one campaign failed.** `bound` has since been fixed, and so have [the shells](../bugs/closed/forces-at-the-edge-of-a-hollow.md).

The earlier list has all five guarantees. It lacked three promises: an answer from a log equals an export, version 10 meets the reference accuracy, and `bound` gives the most massive system.

## Answers from logs

The campaigns' slices are too small to be followed through a log. So 7 or 14 clients asked larger pools for lists of IDs, tracks, cutouts, sums and profiles, of named steps and of `latest`.
Meanwhile leaders and other servers were killed, paused and restarted, five or six times in each run. The last two runs also killed all servers at once.

| Seed | Run | Servers | Requests | Answers |
|---|---|---|---|---|
| 7101 | `merger`, 2M particles | 4 | 222 | 199 |
| 7102 | `galaxy`, 1.5M, two substeps, an NFW halo | 3 | 278 | 210 |
| 7107 | `collapse`, 600,000, three substeps | 4 | 6,108 | 5,112 |
| 7108 | `galaxy`, 600,000, backward, two external potentials, a scrambled balance | 3 | 1,733 | 1,112 |

Every answer and digest agreed with `evolve`: particles bit for bit, and reductions to 1e-10. `latest` never went back. The other requests got a 503, or met a dead server.
`perf` showed `IndexedLog::find` at work. A tenth of the lists took over 5 s in the first two runs, whose pools had four shared cores each.

## Campaigns

**`departures.py --seed 7103 --rounds 3` failed.** In two rounds, a removed server had not handed its snapshots over. The campaign kills a leaver for 0.3 s, but those servers took about 4 s to return.
So they counted as down, as [the guide](../../docs/internals/storage.md#servers-that-leave) says, and the pool wrote their snapshots again. [They were slow to open their stores](../bugs/closed/slow-restart-of-a-small-run.md), which is fixed.
All else held: 3,921 requests, 31 held steps, and 45 whole and true snapshots. One of nine departures was refused for lack of a majority. The campaign was not changed, and passes with that fix.

`full_campaign.py --extra several`, with the nine faults of seed 5002 and `--seed 7104`, passed with 20,650 requests.

## Forces

Six inputs of 320,000 to a million particles met the reference accuracy against direct summation: tracers in a shell, in a ring, between two sheets and between two equal haloes, a halo with far clumps, and a cube.
Four uniformly random shells **missed it in their innermost 1%, with no warning.** Version 9 misses there too. These errors are in 1e-4, and the limits are 20 and 100. Each shell met the limits as a whole.

| Particles | Radii | Softening | Version 10: median, 99% | Version 9 |
|---|---|---|---|---|
| 300,000 | 18 to 20 | 0.05 | 18, **117** | 17, **115** |
| 1M | 18 to 20 | 0.05 | 10, **134** | 10, **125** |
| 1M | 19 to 20 | 0.2 | **26**, 97 | **24**, 80 |
| 300,000 | 16 to 20 | 0.3 | 2, **143** | 2, **138** |

## `bound` on overlapping haloes

A Plummer sphere of mass 10 and scale 3, in 60,000 particles, was overlapped by a second one in 13 ways, with G = 43007.1. Eleven answers were right.
**In two, `bound` gave the lighter halo,** which was denser and flew through the other's core. With `types` set to the heavy halo alone, it gave 10.

| The second halo's mass | Scale | Offset | Speed | `bound` |
|---|---|---|---|---|
| 3 | 0.5 | 0 | 2,500 | **3** |
| 3 | 0.5 | 2 | 2,500 | 10 |
| 6 | 1.5 | 1 | 1,800 | **6** |

We guess that the heavy halo then has no peak of density of its own. Searching again among the particles that the first system leaves over might find it.

**The fix.** That guess was right, and the fault was wide: an intruder of 3% of its host's mass could hide it. While the leftover particles outweigh the best system, `bound` now unbinds them too, up to three times.
Such a system's mass comes from the sample of the whole selection. `test_a_dense_intruder_does_not_hide_its_host` gave 0.60, 0.10 and 0.32 for a host of mass 1 before the fix, and passes now.

Eighteen further cases then all gave the right halo, but a slow, dense intruder made one host 25% too light. It drags the frame in the first rounds, and particles that have gone never return.
So a system with an intruder near its centre is now unbound again without it, and that host has its full mass. This costs every `bound` one more unbinding of the leftovers, which has not been timed.
