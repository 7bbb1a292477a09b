# Answering from the log

## The problem

Only a slice's owner has a served step in a form that can be searched. When the owner died, its backup replayed and sorted the slice once for every step
that had a visitor, on a thread that gives way to the run. Every list of IDs needs every slice, so small queries took many seconds. One late server also held up
every vote on `latest`, and the first query about every step.

The times below are CPU time on one thread of an AMD EPYC, and are the best of three alternating runs. The machine was very busy, and the worst of the three took up to twice as long.
"Before" is the code of eb82e7a.

## Tests of regions

`keep_if` wrote its mask through a captured pointer, so the compiler did not vectorise it. That is mended, and empty runs of the mask are skipped. Selecting 57,000 of two million particles by a
sphere fell from 0.44 to 0.23 ms, and selecting 800,000 from 1.27 to 0.67 ms.

We had believed that a profile went to every slice. That was wrong: it went to the slices in the cube about it, unless the user gave a box. Any binning by radius now goes only to the slices
that its sphere touches. The gain was not measured.

## Late servers

The prototype ended a tree reduction once it had enough answers. We let it run on, and show each answer to the caller as it comes. There are two reasons.

- The leader learns from the votes that clients want `latest`, so its call must not be cancelled.
- A map is used until it proves wrong. One that lacked a slightly late owner would have sent all of that step's queries to its backups, and made them write the step too. So an early map is
  *provisional*. It lasts only until the inventory ends, and the publisher never uses one.

In virtual time, a silent server now delays a vote by under 0.1 s and a map by 0.2 s. Both used to wait for its 0.6 s of silence.

## The replay

The prototype added a second, streaming replay for queries, which knew only the usual physics. We put its methods into the one replay instead, so takeovers and compaction gain too,
and there is no slower fallback. Kicks are decoded a block at a time, with AVX-512 VBMI2 where there is one. The particles stay at mid-step, and a kick and two drifts are one loop.
The replay no longer looks for particles that leave the grid, since its result is compared with a digest.

These are times of `Store::load` from a `MemoryDisk`, in ms. The slice began as a quarter of a `merger` of a million particles, and took 24 leapfrog steps in a smooth well.

| | Before | Now | Before, with AVX2 only | Now | To index the log | To follow 1 of 500 IDs |
|---|---|---|---|---|---|---|
| 0.4% arrive in each step | 44 | 22 | 77 | 45 | 52 | 0.25 |
| 8% arrive in each step | 54 | 42 | 77 | 55 | 71 | |
| Four substeps | 38 | 21 | 73 | 44 | 32 | 0.27 |
| An external NFW halo | 62 | 45 | 214 | 165 | 76 | 0.25 |
| Wide kicks | 40 | 25 | 71 | 31 | 61 | 0.23 |

A rebuilt slice is still sorted, which takes 12 ms more. The prototype left it unsorted, but two holders then disagree about the pieces of a cutout, and no scan can skip a block.

Two changes gained nothing that showed through the noise, and were left out: prefetching the particles that fill holes, and a logarithm that needs no 64-bit conversion.

## The waits to rebuild

A backup that was asked to help used to wait for 1 s, or 3 s for a wide query, before it replayed a log. It now starts at once, and if it stands in for a failed owner, it does so at the priority of small queries.
In virtual time, a stuck owner now costs a small query under 0.3 s, where it cost 1.2 s.
On the prototype, help with wide queries after 0.6 s doubled their median in a healthy pool. So where backups have only logs, the owner of a wide query asks them after 2 s. That made 3.6 s before.

## Following particles

| Design | Verdict |
|---|---|
| Index each record as it is written, and let the scrub replay logs to their digests | This was the plan. It costs every commit some time, and about 230 MB, whether or not a server ever fails. A change that was spoilt before it got its checksum would be served until the scrub came. The scrub reads 4 MB a second, which is less than a full-size server writes, so it would seldom come in time |
| Check only the digest at the end of the log | It misses a wrong particle that has left the slice by then |
| **Index a log when it is first needed, and check every step's digest in that one replay** | Chosen. It costs about 2 ms for each change, once for all the steps of the log. Nothing is served that a digest has not covered, so the scrub stays as it was |

A holder that has the step sorted, or in the run's memory, still uses that, since it needs fewer reads. Logs and sorted slices share one `IdTable`, which replaces `IdIndex`.
That one named a wrong block for one ID in 4,000, which is too often when a list meets a table for each of 96 changes.

### Why the prototype failed `NeverServesADamagedBlock`

It served no damage. The test flips five bits in files that it draws at random, and expects a loss to be counted. The prototype wrote no indexed base, so there was one file fewer to draw.
We repeated the five flips on such a disk. Two hit the backup's copy of another slice, and three the empty frame that closes the owner's file. No query reads either. The test is unchanged, and passes.

## After a kill

`bench/queries_after_a_kill.py` ran three servers of a million particles each on two shared cores of the busy machine. Visitors stayed on about ten steps, and sent five small queries a second, of which four were
lists of 20 IDs. Each row is one run, with 450 queries before the kill and 75 after it. These are wall times in seconds. The new program was built with less optimisation than eb82e7a.

| | Before: median, 90%, longest | After: median, 90%, longest | Refused |
|---|---|---|---|
| eb82e7a | 0.005, 0.02, 2.9 | 0.69, 21, 25 | 10 |
| eb82e7a, earlier and perhaps on four cores | 0.004, 0.02, 2.7 | 1.3, 12, 19 | 0 |
| All of the above, with the replays charged to small work | 0.005, 0.02, 2.8 | 7.0, 17, 21 | 6 |
| **The same, with a bucket for standing in** | 0.008, 0.21, 7.6 | **0.011, 0.13, 0.99** | 0 |
| **That again** | 0.005, 0.02, 3.0 | **0.007, 0.14, 0.79** | 0 |

**The faster code gained nothing by itself.** We had blamed the replay's speed and its thread's priority, but the limit was the queries' share of the CPU. The survivors computed all the time, so
a second or two of replays took 20 s to earn. Those replays now have savings of 4 s, which a healthy pool does not use. So a failure may cost the run that much once.
One run was slower before its kill. The machine was busier then, but we did not show that to be the cause.

## What comes next

1. Hedges, partial answers and a thread for lookups have [since been built](giving-way.md).
2. Read the chunks of a log together. A followed particle takes one read for each change, one after another. This was not tried on a slow disk.
3. A base every 48 steps would halve the first replay. It was left out, since it adds 0.7 bytes a particle-step and takes room from visitors.
4. [Visited steps](visited-steps.md) says what became of the plan to write no served step, and of the scrub.
5. Vectorise `Grid::position` and the external potentials for AVX2, which has no 64-bit conversions.
