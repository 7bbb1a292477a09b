# Making a served step cheap

The owner of a slice indexes a served step from its memory. Its backup keeps the log that it has anyway. [Visited steps](visited-steps.md) has since changed when the owner writes it, and how its room is counted.

## The problem

Both holders of each slice replayed their logs and wrote an indexed base for every served step: one when the step was published, and the other when the step left the
window of recent ones. On 80 one-core virtual machines the working day wrote 13.5 to 18 bytes a particle-step. The two bases also took so much room that `latest` was allowed to lag
by two minutes, which broke its promise of 15 s.

## Where the particles come from

`bench/query_bench.cpp`, for 2M particles in eight slices, on one core of a shared AMD EPYC virtual machine. These are CPU times of one run, without the disk's time. Sorting and packing add 94 ms to each.

| Option | CPU | Verdict |
|---|---|---|
| Replay 48 changes, which is the mean length of a log | 901 ms | What a backup pays |
| Replay the 9 changes since the last served step | 227 ms | What an owner pays if the step has left its memory |
| **Copy the running slice, undo two steps, and check the digest** (built) | 38 ms, of which 12 are on the step's thread | |
| Name the step in its plan, and copy all slices when it ends | Not built | It would save only the undoing. It needs a copy of all slices at once, and the leader must guess which step will be committed in time |

A slice already keeps what it takes to undo its uncommitted steps. It now keeps one step more, and keeps a step that is being copied for up to eight steps.
Kept steps of a large run are published in the same way, whether or not anybody reads them, since their owners had to replay them later otherwise.

## What the backup does

It writes a base only for a step that is to last, or on a disk that is over 60% full for a log of over 50 bytes a particle. A log file is deleted whole, so an owner's changes and a backup's go to different files.
The owner also skips its own copy of the periodic base while it has a recent indexed one.

The price is paid when an owner dies. Its backups must then replay their logs for every step that has visitors, at about 0.11 s for a slice of 250,000 particles. So they go on from the nearest step that they have rebuilt.
An owner also gets all the queries about a dense region now, which used to be spread over eight backups. That was not measured in a large pool.

A backup that is asked to help a late owner waits first. With a wait of 0.5 s, six overloaded servers on one core spent 13 s of CPU on indexing in two minutes, several times what publishing needs.
The wait is now 1 s for small queries and 3 s for wide ones. The two waits were not compared under the same load.

## Room

`latest` moves about every 12 s and pins each step for about 80 s, so eight steps are reserved for it. Visitors get the rest, and the oldest steps go first. The first version of the budget counted a backup's log
three times: as served steps, as recent steps, and as room to advance. It refused visitors after 104 s, on disks that were under 60% full. The overlap is now subtracted.

## Results

Six servers of 500,000 particles with disks of 2 GiB shared one core, so that a step took about 1.3 s and the disks had the working day's ratio. 80 researchers asked only for short lists of IDs and for tracks. One run each.
This pool writes 8.6 bytes a particle-step without researchers, which is more than a large one does.

| | Before, for 100 s | After, for 480 s |
|---|---|---|
| Bytes written a particle-step | 14.9 | 11.4 in the first 100 steps with researchers, and 13.4 in all |
| Lag of `latest` at the 99th percentile | 14.1 s, with room to spare | 13.9 s, also after the visitors' room was used up |
| Queries refused | None | 1.5%, all after 228 s |

In the second run two labs were wrongly left out after 133 s, so repair copied every served step and the other servers had to hold more. With steps of 0.6 s and the whole mix of queries, the first version
wrote 11.5 bytes, lagged by 14.0 s and refused 4.7% of the queries.

Five servers of 1M particles, each on its own core and with only half the usual disk for each particle, took 0.38 s a step. They wrote 10.4 bytes and lagged by 13.7 s. Their disks had room for few served steps,
so 8% of the queries of 200 researchers were refused. Tracks through up to five steps took at most 67 ms.

The time to answer while an owner is dead was not measured on real processes. `engine_test.cpp` checks only that the backups' answers are right, and that they write nothing.

## What is left

- **The aim of 10 bytes is probably missed on the working day.** One base of 33 bytes in every eight steps adds 4 bytes to the 7.5 that are written without researchers.
  A base without last kicks would save 0.7, but no change could follow it.
- **Long visits do not fit.** By estimate the working day keeps up to 37 steps alive, at 58 bytes a particle each. A fast server with 2.7M particles and 8 GiB has room for about 25. So a visit that lasts over
  about 250 s is refused. Fast servers fill first, because they also back up the most. Giving the slow ones more backups would make room, but would cost them time in every step.
- **The first track on a step still costs by N** if the step's table of IDs is not in memory: 12 ms a server. The table is built when a step is published, and is dropped after five minutes without use.
  A table on the disk was not built, since 100 IDs would read about half of its pages.

## On 80 machines: the fastest servers filled up

In 300 s of the working day without faults, the disks of the fastest servers passed 85% after about 200 s. Fourteen of them were then given no work, and the step rose from 1.8 to about 2.7 s,
although the median disk was under half full. Readers had slowed the run, which their rank forbids. There were two causes.

- **The room for readers was measured on the disk that a third of all exceeded.** It is now measured on the fullest few.
- **The servers that owned the most also backed up the most.** One owned 4.5M particles. A server now holds at most one particle for 1,400 bytes of disk, where it was 800,
  so the fastest ones back up little. The limit on what it owns is unchanged.
