# An hour on 80 machines

**The question.** Does a pool of 80 real machines keep its pace for an hour of the working day, through a collision of the nuclei and with full disks, while nobody acts and nothing grows without bound?
No pool of real machines had played the day for more than ten minutes. One machine cannot hold 160 million particles with a core for each server, nor 80 disks that fill, and the peers and files of a server grow with both.

**It does not keep its pace. After ten minutes it falls to between a third and a half, and stays there.** The target was 90%. The run never came near the collision, at about step 580.
Nobody had to act, no server ended by itself, and N and the identity sum were right in every commit.

## The method

    bench/working_day.py prepare --servers 80 --seed 80811 --seconds 3600 --long --keep-every 8 ...

The long day adds a snapshot of every 160th step, a series, and a second run with a tenth of the pool. Every 8th step is kept, so that the room for kept steps fills: that took 17 of them.
The machines had one virtual AMD EPYC core, 4 GiB and large packets. Each server's disk was a file system of 8 GiB in a file, which costs memory and CPU time twice over. Their hosts took 5 to 10% of a typical core, and up to 45%.
A rehearsal on 8 local servers had slowed too, and we blamed that on a crowded machine.

## Three attempts

All had the same seed, faults and load. The first ended after 39 minutes, and from its 32nd minute it had the first rule for tables. The third ended after 11, when it had begun to collapse too.

| Steps an hour, in minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
|---|---|---|---|---|---|---|
| d0d0be09, with takes | 492 | 336 | 216 | 168 | 168 | 156 |
| f95798bd: no takes, and [fewer tables of IDs](../decisions/tables-of-ids.md) | 528 | 336 | 144 | 168 | 228 | 168 |
| 3033f8aa: busy slices take the tables of idle ones | 552 | 432 | | | | |

The attempts had the same digests in all steps that they shared, 196 and 125. The second played the whole hour:

| In minutes | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 |
|---|---|---|---|---|---|
| Steps an hour | 432 | 156 | 198 | 174 | 138 |
| The mean server's CPU seconds in the median step | 2.2 | 3.8 | 3.1 | 4.0 | 3.5 |
| Peak memory of the median server, and the highest, GB | 2.6, 3.2 | 2.7, 3.3 | 2.9, 3.3 | 3.0, 3.3 | 3.0, 3.3 |
| Most open files and sockets | 97 | 102 | 108 | 107 | 109 |
| Most files on a disk | 976 | 1,071 | 1,127 | 1,203 | 1,207 |

The peaks are of the 50 servers that never restarted. The last ten minutes made 222 steps an hour, or 51% of the first ten. The run reached step 272, and its longest gap was 101 s.
The commits of all three attempts are in `bench/records/working-day`.

## Where the time went

These are shares of the core of a fast server with 16 kept steps, from `perf` over 40 to 60 s.

| | First attempt | Second attempt |
|---|---|---|
| The step | 21% | 10 to 12% |
| Lookups of IDs | 14% | 13 to 16% |
| Wide queries and sorting | 10% | 6 to 10% |
| The loop, our network thread and background work | 13% | 11 to 18% |
| The kernel's threads for disks and memory, and the virtual network | 21% | 20 to 25% |
| Idle | 19% | 18 to 35% |
| Read from the disk, MB/s | 48 | 100 to 150 |

So a server spends three to six times as much beside its step as on it. That load comes by the second and not by the step, so it leaves a throttled server almost nothing. The last server of a step was often busy for 10 to 20 s, with 1 to 2 s of its own work.

- **Our first guess was the tables of IDs,** which were over half of the lookups. The first rule for them moved the cost and did not lower it. With the second, slow lookups in the eleventh minute fell from 21,700 to 1,200, and the pool collapsed all the same.
- **Our second guess was the takes.** The attempt without them was no better.
- **Faults then keep it down.** The collapse began at five power losses and kills within three minutes. In 51 minutes, 104 epochs ended, 30 of them for a server that had "turned very slow". With steps of 8 s and epochs that cost 15 to 20 s, only two or three steps lie between two faults.

We have not separated the visitors of kept steps from the repair of those steps, the second run or the doubled disks. The balancer also no longer hears of the time that queries take, which may be wrong when that time lasts. It is [an open bug](../bugs/open/many-kept-steps-slow-the-run.md).

## Two side questions

**Do these CPUs gain from the leaner walk?** Yes. On the 81 machines, `evolve` of 2 million particles was about 1.2 times as fast as release 0.7's.

**Were the hosts at fault?** Only in part: the first attempt's machines then made 680 to 970 steps an hour on [ordinary days](days-on-80-machines.md#the-last-days-of-release-08).

**Is the collapse new?** No. Release 0.7 made 564, 288 and 84 steps an hour in the first three periods of five minutes of such a day. Only the figures of that day survive, and not its logs.

**What was checked.** In the whole hour, 624 of 56,621 queries went unanswered. The answers were not checked, since the script's last `pause` named no run. 300 forces of step 279 were right, with a median error of 4.5e-4.

[A later day on 40 machines](why-a-long-day-collapses.md) separated the causes.
