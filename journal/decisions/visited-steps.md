# Visited steps

A sorted step is a cache in memory, which spills to the disk only while visitors need more steps than it holds. Otherwise a visited step is just the log that both holders have anyway.

[A later entry](what-researchers-cost.md) replaces the rule for writing, and the option `--sorted-steps`.

## The problem

On 80 machines with disks of 8 GiB, the working day of eb82e7a wrote 21 bytes a particle-step, where its logs take about 7. Every step that became `latest` was written as a sorted base of 33 bytes a particle.
That is once in 12 s at any pace, and steps took 5 s. From the ninth minute the fullest disks had no room for visitors' steps, and the replays of those steps ended eight epochs in two minutes.

A visit has up to 40 queries, 10 s apart, and about nine visits begin on each latest step. So a step stays alive for about 450 s, and 37 are alive at once.

## A cache alone is not enough

The plan was never to write a sorted step. A prototype had done well so, but its runs lasted only 80 s, and never filled the memory. A fast server's 768 MiB hold seven of the 37 steps.
`bench/cache_misses.py` is a model of a whole day's visits on the merger's true slices. These are its last five minutes on 80 servers, and 600 servers give about the same.

| A slice is written | Scans that miss | Rebuilds a second: mean server, busiest | Slices written |
|---|---|---|---|
| Never | 53% | 2.9, **19.7** | None |
| After four rebuilds | 30% | 1.7, 4.0 | 37% |
| After two | 19% | 1.0, 2.1 | 64% |
| After one | 10% | 0.6, 1.1 | 86% |
| Never, with 3,000 MiB | 2% | 0.1, 1.0 | None |

A rebuild takes 35 to 60 ms even with only 24 changes, and reads 25 MB. So the servers at the galaxies' centres would need a whole core and 500 MB a second. To write a slice is 8 MB, and a fraction of one rebuild.
Lists of IDs also fare worse without a base. They read one piece of every change, past the kernel's cache, where a base takes three reads for each ID.

So **a slice is written when it has to leave the memory while its step is pinned.** People who only watch `latest`, a few visitors, or a server with enough memory cause no writes. The working day still does.
`--sorted-steps memory` writes only the busiest third of the slices, and `none` is the log alone.

An indexed log kept the whole slice, of 18 MB, in order to go on with its replay. Ten of them filled their part of the memory. That slice is now packed, and is freed first.

## Why the recent steps were not made longer

The plan was also to keep all recent steps for as long as the disks allow, and to pin only those that outlast them. We kept the 45 s, and made a brief pin cost only its log.

- A long window needs at least the room of the pins, since they keep a part of the same logs. A store can also replace a pinned step's log by a base where that is smaller. At a step of 0.7 s, a window of 450 s is 9 GB on the mean server.
- The leader must know the visited steps anyway, in order to repair them. We estimate that without repair, some slice of an old step has both holders down for a tenth of the day.
- `remove` waits for the recent steps to expire, which would take minutes.

## Room

`visitor_room_test.cpp` plays the day's visits in virtual time, on ten unequal servers. It uses the product's pins, planner, catalog and compaction, with records of the real sizes. The simulated day could not tell, since its servers store 256 particles.
The model has no faults, so real disks also hold spare copies, and real days write more. It takes no slice for busy. A day has about 11,900 queries.

| Step | With 8 GiB: queries that need a replay | Fullest disk | Bytes a particle-step | With 12 GiB: the same three |
|---|---|---|---|---|
| 5 s | None | 54% | 18.6 | None, 44%, 20.0 |
| 3 s | None | 55% | 14.0 | None, 48%, 15.2 |
| 2 s | None | 72% | 11.5 | None, 52%, 12.8 |
| 1.4 s | **17,** from 448 s on | 79% | 11.7 | None, 55%, 11.5 |
| 1 s | **74,** from 328 s on | 76% | 11.8 | None, 66%, 10.6 |
| 0.7 s | **231,** from 285 s on | 77% | 11.4 | None, 68%, 11.0 |

**With steps of 1.4 s or less, 8 GiB are too little.** A visited step then takes a base's 33 bytes on each holder, whether it is a base or a log. A fast server holds 5.3 million particles, so 37 steps are 6.5 GB, before its kept and recent steps.
These ways out were weighed by arithmetic, and not built:

| Way | Why not |
|---|---|
| Bases without last kicks and order, of 26 bytes | No change can follow one, so half a log more must stay. The fullest disk would need 94% where it now needs all |
| Coding a step against the visited one before it, in about 16 bytes | Every list of IDs would have to rebuild every slice |
| One copy of the oldest steps | Some server is down for two thirds of the day, and a list of IDs needs them all |
| The same number of particles on every disk | The mean server needs 75% at a step of 1 s. The slow servers would also pay for more backups in every step |

## On 80 machines

One day of 6f0f7aca, which has all of the above, and one of eb82e7a. Steps took about 4 s at the median. Both days stalled in their last minutes, when requests for owed steps kept the leader from changing runs.

| | eb82e7a | 6f0f7aca |
|---|---|---|
| The first request for a replay | At 368 s | At 465 s |
| The median disk and the fullest after 360 s, in GiB | 3.9, 6.1 | 3.6, 5.1 |
| The mean server's indexing thread, in minutes 2 to 4 and in minute 6 | 3.6% and 6.8% of a core | 5.2% and 10.4% |
| Its thread for small queries | 0.8% and 1.6% | 1.1% and 2.8% |

**The bytes did not fall.** The new day wrote 20.4 a particle-step, since nearly every step had visitors for longer than it fitted in the memory.
**Not writing costs more than writing.** From the sixth minute, half of the disks were over half full and left their quiet slices as logs, and indexing then took 10 to 12%.
So we expect `memory` and `none` to lose. They have not been tried on real machines.

**The model of room was too kind.** Replays began at a pace for which it has none. Faults add copies and whole slices, and slow answers make visits longer.
The fullest disks were then near 80%, and the median at 51%. So a disk that is over 63% full now has its bases of visited steps moved to emptier ones, and repair prefers those too. That has unit tests, but has not been timed on real machines.

## One base in a hundred steps, not two

A run that keeps every 100th step wrote a base for that, and another every 96 steps, which the owner also sent to the backup. Now the kept step's base serves for both. Each holder makes it 16 steps later, so a log has at most 116 changes.
Three servers took 350 steps of 600,000 particles side by side with three others, which kept every 109th step and so had both kinds of base. Both kept three steps, and had the same digest.

| For each particle-step | Both kinds | Kept steps alone |
|---|---|---|
| Bytes written | 6.68 | **6.20** |
| Bytes of records sent | 3.06 | **2.80** |
| Bytes read | 6.6 | 7.7 |

The CPU times differed by less than their noise. The table of room above is from before this change, which took 0.1 to 0.6 bytes off its rows.

## Smaller mistakes that were mended

- The budget counted every served step as a base, and then subtracted what it had counted twice. It now counts the log since the served step before, or two bases if that is less. The reserve for `latest` is gone too: `latest` may use the room that the run can do without.
- A short disk judged each slice's log by itself. But slices share log files, so a base for only some of them freed nothing. They are now judged together.
- A disk that was two thirds full wrote a base for the oldest recent step every seven steps, even where a visited step kept the log before it.

The owner's changes still have log files of their own, which the plan would have deleted. Without them, a spilled slice would free nothing.

## The scrub

A change that is spoilt before it gets its checksum was never served, since every reader checks a digest. But it counted as a copy until somebody read it. The scrub now replays each log once, to the digest of its last step.
At first it checked every step on the way, since a wrong particle may leave the slice. Those digests showed in the profile of a real server, and readers check their own step anyway.
Those reads count against its 4 MB a second. That is less than a full-size server writes, so it reaches the logs that stay for minutes, and not every recent one.
