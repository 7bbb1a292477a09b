# What the working day showed on 80 machines

The rebuilt step, balancer, network layer and query engine took the working day from 7.4 times the ideal step to 4.0 (on a milder day, from 5.0), and from
about half of the queries unanswered to almost none. That is far less than we hoped for in steps. This entry records where
the time still goes, so that the next change can start from figures. [Performance](../../bench/records/earlier/speed.md#against-the-first-release) has the table.

## The slowest server sets the pace

These are means over steps 36 to 249 of one day at ddfccb7, whose ideal step was 0.70 s.

| | Seconds | Over the ideal |
|---|---|---|
| CPU time of the mean server, queries included | 1.01 | 1.5 |
| Busy time of the mean server | 1.29 | 1.9 |
| Busy time of the step's slowest server | 2.31 | 3.3 |
| The step | 2.80 | 4.0 |

We had expected the waits at the global barriers to be the largest loss. With the barriers gone, the largest is the slowest
server's excess of 1.0 s over the mean. It has two parts.

- **Chance.** On equal machines without researchers, the median server was busy for 0.51 s and the slowest for 0.9 s, and it was
  another one in each step. No plan can foresee that. Only taking over a late server's work within the step would remove it.
- **Servers that are slowest again and again.** Eight of the 80 were slowest in 80 of the 214 steps. We suspect the queries, since
  the balancer has an input for CPU time spent outside the step (`other_cpu_s`) that nothing fills yet. We have not shown that.

The last 0.5 s is the waiting between stages, and the faults. A fault that ends an epoch costs about three steps.

## Guesses that were wrong

**Thread priorities.** We thought that queries and background work took the core from the step. Three settings of the threads'
niceness took turns in one run, and gave steps of 1.48, 1.47 and 1.48 s.

**Records that arrive at the wrong time.** The slowest server was busy for 0.35 s more than its process used CPU, and we blamed the
kernel's work for incoming records. They now [wait until the receiver is idle](../decisions/when-to-send-records.md). The difference was still
0.9 s on this day, though that includes slowed CPUs, which the earlier run did not have. So the change is not shown to help.
It needs a run with it and one without it on the same machines.

## Served steps fill the disks

Each step that `latest` names is stored twice as an indexed base, at 66 bytes a particle in all, and stays for as long as a
visitor asks about it. In a run without faults the fast servers' disks were 75 to 86% full after 400 s, and 26 servers were relieved.

`latest` now lags more when a disk nears 80%. No disk filled in the 600 s day, but the lag passed 40 s after four minutes and reached
123 s, against the 15 s that we want. While the lag was short, the pool wrote about 18 bytes a particle and step. It wrote 7 to 12 once
it was long, so the day's mean of 13.5 flatters the design. Storing served steps without their last kicks would save 18%, which is not enough.
The real remedy must avoid writing two whole bases for each served step.

## The start is rough

While the model's particles were generated, slowed servers stood still for up to 3.4 s. That ended six epochs in 16 s, and a
healthy lab was left out for a while. The first plan also gives very slow servers a full share, so step 1 took 20 s.

## After prompt commits and cheaper queries

Three short days followed the work on [adopting finished steps](../decisions/adopting-finished-steps.md), [false alarms](../decisions/false-alarms.md), [served steps](../decisions/cheap-served-steps.md),
[wide queries](../decisions/cheap-wide-queries.md) and [priorities](../decisions/priority-of-queries.md). Each ran once, with sites 20 to 40 ms apart. The slow disks of their plans
were not caused, and neither answers nor digests were checked, so they are trials and not results.

| | Before that work | 3aaa9ca, the same seed | 1e4cd90, without faults |
|---|---|---|---|
| Length | 360 s | 330 s | 300 s |
| Mean step over the ideal | 4.46 | 3.84 | 3.34 |
| Longest gap between commits | 11.2 s | 8.7 s | 5.6 s |
| Small queries, 99th percentile | 9.7 s | 11.0 s | 3.4 s |
| Centres, median | 7.8 s | 1.9 s | 2.1 s |
| Lag of `latest`, 99th percentile | Not measured | 13.8 s | 14.0 s |
| Bytes written a particle-step | 18 | 13.8 | 14.4 |

- **Queries are slow for 10 to 20 s after a slice's owner dies.** Only the owner stores a served step, so the backup replays its log for every old step that a visitor still asks about,
  and does so again and again. The next thing to try is that a backup whose owner is gone stores what it builds.
- **The fastest servers' disks filled after 200 s without faults.** They hold the most particles, and the room for served steps was reckoned for the mean server. It is now reckoned for the fullest.
- **A server that slows to 0.4 costs about 9 s,** and two epochs at the start of a run still had no fault as their cause.
- Even without faults the step is 3.3 times the ideal. So the faults are now the smaller part of the loss, and the healthy step under queries is the larger.

## A whole day was worse than the trials

We expected the trials' gain to hold, and it did not. On a whole day with slow disks (seed 5150), 02d82c7 took 4.38 times the ideal step, and 488c0e0 took 4.07 on other machines at the same time.
The trials had been too short, had left out the slow disks, and had been compared with our own code of that morning instead of 488c0e0.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Commits, 488c0e0 | 31 | 21 | 15 | 19 | 19 | 23 | 20 | 25 | 26 | 26 |
| Commits, 02d82c7 | 29 | 25 | 24 | 20 | 10 | 16 | 22 | 20 | 18 | 20 |
| Small queries that took over 3 s or failed at the first try, 488c0e0 | 19 | 3 | 1 | 1 | 2 | 3 | 1 | 2 | 0 | 7 |
| The same, 02d82c7 | 28 | 0 | 24 | 19 | 72 | 43 | 50 | 45 | 59 | 23 |

The newer code was ahead for four minutes, and behind from then on. The logs show these things:

- **Recovery read from a slow disk.** When a server paused, another took 18.4 s to load its slices from a disk that was limited to 10 MiB/s. That is most of the gap of 27.6 s. Recovery should read from the faster holder.
- **A slow disk held a step.** One drift took 5.4 s on a server whose disk had been slowed 40 s before.
- **The lead changed hands four times, although no leader had a fault.** Three times the leader found that it got only 38 to 70% of a core as an epoch ended, all on servers that were not throttled then. We suspect that the probe counts
  the server's own queries and indexing as a slow machine. Once the leader's lab was wrongly blamed for failing links when a server of another lab paused.
- **Slow queries came in the first half minute, and then from the first pause until the end of the day.** This fits the weakness of [storing a served step only at its owner](../decisions/cheap-served-steps.md). It may also be that indexing
  starves at its [lower priority](../decisions/priority-of-queries.md). The two have not been told apart. The same design did not save disk writes either, because a fresh `latest` means many more served steps: researchers were answered about 134, against 78.
- **Twelve queries were refused for lack of room,** though no server held more than 5.3 GB after the day.

So neither the served steps' design nor the leader's probe is settled. Each should be timed against its alternative on whole days with slow disks.

02d82c7 and 488c0e0 played the same day (seed 5150, 16 faults, sites 20 to 40 ms apart) at the same time on two sets of 80 real machines, **once each.**
**The newer code commits sooner and keeps `latest` fresh, but it made fewer steps, and its slowest queries are much slower.**

| | 488c0e0 | 02d82c7 | At most | Aim |
|---|---|---|---|---|
| **Committed steps an hour** | 1,350 | **1,224** | | |
| Bare step | 0.468 s | 0.481 s | | |
| **Mean step over the ideal step** | 4.07 | **4.38: a miss** | 3.4 | 2.9 |
| Longest gap between commits | 15.5 s | 27.6 s | | |
| From a step's end to its commit, in steps: median | 1.41 | **0.54: a miss** | 0.5 | 0.25 |
| Small queries, 99th percentile | 2.0 s | **19.6 s: a miss** | 1 s | 250 ms |
| Pictures and profiles, 99th percentile | 5.5 and 3.3 s | **20 and 30 s: a miss** | 4 s | 1 s |
| Tracks, 99th percentile | 6.9 s | **16.8 s: a miss** | 3 s | 1 s |
| Queries refused or failed at the first try | 0.27% | **1.8%: a miss** | 0.2% | 0.05% |
| Queries never answered | 6 of 10,042 | 57 of 10,233 | | |
| Lag of `latest`, 99th percentile | 120 s | **15.6 s: a miss** | 15 s | 5 s |
| Bytes written a particle-step | 12.6 | **16.6: a miss** | 10 | 8 |
| Epochs that no fault caused | 2 | 1 | | |

N and the identity sum were right in every commit. Neither the digests nor the answers were checked on these days. The researchers of 488c0e0 began 45 s late, which
flatters its steps by perhaps 2%. It also served fewer different steps, since it let `latest` lag.
