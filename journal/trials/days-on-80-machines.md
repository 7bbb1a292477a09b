# Days on 80 machines against version 0.5.0

## The question

A local day of eb82e7a takes about twice the ideal step, even with wandering speeds, and [showed no gain](days-against-0-5.md) from our first changes. On 80 real machines it took 7.2.
One machine of 32 cores cannot show the rest: bytes that cost a core's time, relays (which begin above 32 servers), disks of 8 GiB that fill in the ninth minute, and the slowest of 80.
So: **on the same 80 machines, how many more steps does the new code commit than eb82e7a, and which part of the day is now the largest?**

## The method

Each day lasts 600 s, with `bench/working_day.py` on 80 one-core virtual machines in eight sites, and a client of four cores. Power losses and slow disks come from outside.
The two builds of a pair have the same seed and the same machines, one after the other. The machines' bare steps range from 0.27 to 0.88 s, and their traffic passes through tunnels that use their cores.

## The first pair: hot slices, hedged walks, quick loans, and sorted steps in memory

Seed 9511. Queries did not yet give way, and were not hedged. Neither digests nor answers were compared, and we profiled two servers during the new build's day.

| | eb82e7a | 6f0f7ac |
|---|---|---|
| Steps an hour | 468 | 648 |
| The mean step over the ideal one, which is 0.70 s | 10.9 | 7.9 |
| The median step | 4.0 s | 3.9 s |
| The longest gap | 126 s | Over 68 s, when the day ended |
| Epochs without a fault | 8 | 3, all in the first half minute of the run |
| Queries never answered | 488 of 8,634 | 677 of 7,962 |
| Bytes written a particle-step | 20.0 | 20.4 |

**The calm step had gained nothing,** and much of the difference is the length of one stall. The logs showed these things, none of which a local day had shown.

- **Both builds stood still in silence.** Visitors sent 35 commands a second, and a change of runs or servers held the steps until the log was idle.
- **The step's own thread had only a quarter of a busy core.** On one full-speed server, indexing had 18%, background work 8%, our network thread and loop 19%, and the tunnel with its kernel work 21%.
  A server sent 20 MB a step, in about 800 packets a second. A fifth of those packets only keep idle links warm.
- **Hedging lost.** It had gained 9% in the simulator. In a run without queries, we switched it on and off every five steps. The mean step was 2.34 s with it (40 steps) and 2.23 s without (36), and it sent a third more bytes.
  The slowest server was as slow as before, since it was now often a helper.

The second pair asks what is left once these are mended, queries give way, and replays run beside the run.

## The second pair

Seed 9512, on other machines. The newer code made 1.54 times the steps, and left five times as many queries unanswered.
Both days of eb82e7a were worse than its first, which made 721 steps an hour, mostly through long stalls. So the ratio flatters us: the median step is only a fifth shorter.

| Part of the mean step, in ideal steps | eb82e7a | 3d496ce |
|---|---|---|
| The ideal step | 1.00 | 1.00 |
| The mean server, beyond that | 1.42 | 1.09 |
| The slowest server, beyond the mean one | 2.56 | 1.74 |
| Hops, and waits for different servers in turn | 0.19 | 0.73 |
| Large moves of the cuts | 0.44 | 0.48 |
| The first steps of epochs, and steps without a forecast | 1.52 | 0.99 |
| Steps that write much | 0.26 | 0.25 |
| Between epochs, and epochs without a step | 3.78 | 0.85 |

- **Most of the gain is fewer and shorter stalls.** The calm step went from 5.2 to 4.6 ideal steps, which the quicker force pass alone could explain.
- **We were wrong that writing sorted steps was the cost to remove.** Making steps readable now takes 16% of a full-speed core, against 4% before, while the step itself gets 19%. No fewer bytes are written.
  A scan of a step that has left the memory must rebuild its slices from the logs, and visitors stay on over a hundred steps in a day.
- **Giving way cannot work on a core that has no idle time.** Full-speed servers were idle for 12% of the day, against 42% in eb82e7a's first pair. The wide queries' median doubled.
- **The day collapses from its seventh minute.** Until then about 1.5% of the queries failed, and from then on 12%. The three longest gaps, the replays and the server that ran out of memory all came in that time.
- **Five epochs ended for nothing in the run's first half minute,** while the particles were generated.

The next things to try are to make fewer steps readable, or each more cheaply, and to cut the bytes and packets of a step. The stricter rules for hedging have not been switched on and off on real machines,
and `--sorted-steps memory` and `none` have not run there. Both rebuild more than the default, so we expect them to lose.

## The third question

Sorted steps that leave the memory now go to disposable files, a step sends fewer packets, and a server keeps one account of its memory. On one machine a packet costs almost nothing, and 80 disks of 8 GiB do not fit.
So: **does the day still collapse when the disks fill, what does a calm step cost now, and does a run start without false epochs?** The last answer decides whether a day on 600 machines is worth its price.

871c7251 made 810 steps an hour (seed 9613), at 6.4 ideal steps. The start was clean, and no server ran out of memory. The first half ran at about 1,200 steps an hour, and the second at 450.

## The fourth question

The third day lost its second half to one giant slice, to repeated large messages, and to new leaders that moved nearly all particles. Neither the simulator nor a local day had shown these.
**Are they gone, does a pool without the forecast of disk space keep its visitors' steps, and does the early exchange of cells gain?** A day on 600 machines costs ten times as much, so we ask 80 first.

They are gone. [The record](../../bench/records/timings.md#the-working-day-on-80-machines) has the table: 2.5 times the steps of eb82e7a, in one pair. Against that release's best day, of 721 steps an hour on other machines, it would be 1.5.

| Part of the mean step, in ideal steps | eb82e7a | The newer code |
|---|---|---|
| The mean server, with the ideal step | 2.11 | 1.97 |
| The slowest server and hops | 2.27 | 1.40 |
| Large moves of the cuts | 0.21 | 0 |
| The first steps of epochs | 2.42 | 0.22 |
| Between epochs, and epochs without a step | 3.55 | 0.31 |

- **Most of the gain is again in the stalls.** The calm step went from 4.4 to 3.4 ideal steps, and is now five sixths of the day.
- **One query in a hundred still fails.** 72 of the 103 began with a 503, nearly all while two or more servers were away. The delay in repairing visited steps may add to that.
- Two machines were lost after eb82e7a's day had ended, so its bare step is that of the other 78.

## The fifth question

The balancer now gives throttled servers their full shares, and a late server holds back its wide queries. Both rest on what bytes cost on real machines, which one machine does not show.
**What does each gain, and does a start stay clean now that patience needs a witness?** The same pool rehearses the scripts for [1,000 machines](a-thousand-machines.md).

4f15cdde made 1,212 steps an hour (seed 9617), at 3.94 ideal steps, and its start was clean. Holding back the queries lost 0.10 ± 0.06 s a step, and was taken out.

## The last question

Every comparison so far was one pair of days, without checks of digests or answers. **Does the final code more than double eb82e7a's steps on three new days, with right digests and answers?**
Six days in a row take an hour and a half. So we meant three pools of 80 machines to play one pair each at the same time, but could get only two. Both had the first seed's delays between sites.

**On these two days it does not.** eb82e7a played first, and b5f19cae second. The reports and commits are in `bench/records/working-day`.

| Seed | eb82e7a | b5f19cae | Ratio | Ideal steps, before and after | Longest gap |
|---|---|---|---|---|---|
| 9621 | 630 | 1,146 | 1.82 | 7.63 and 4.25 | 31 and 10.9 s |
| 9622 | 630 | 1,206 | 1.91 | 7.26 and 4.10 | 109 and 10.3 s |

- **The fourth day's ratio of 2.5 came from a bad day of eb82e7a,** at 10.7 ideal steps. Our own day has stayed between 3.9 and 4.3 since then.
- **The last changes did not shorten the day.** The mean server's part fell from 2.0 to 1.8 ideal steps, and the slowest server's rose from 1.55 to 1.7.
  Queries now take more of a server's time, which may be the cause. We did not switch that on and off.
- The queries did gain. The wide ones' median fell from 1.3 to 0.7 s, and their 99th percentile from 15 to 9 s. 20 of 20,916 queries got no answer, against 437 of 18,607 with eb82e7a.
- The report of seed 9621 counts four epochs without a fault. Each lies about a second before a planned power loss, which came from outside and so probably came early. One epoch of seed 9622 is unexplained.
- The reports were made before any check of digests or answers.

## The question of release 0.8

A worker's crash has stopped 80 machines for 11 s. [Mending it inside the epoch](../decisions/takes-and-leases-held-back.md) has been tried only in the simulator and on small pools, which have no relays.
**On the same 80 machines, what does a worker's fault now cost beside a412eb5d, and have this release's fixes cost any steps?** One pair of days answers that roughly, and gives the baseline for the work on speed.

**The newer code made 17% fewer steps, and answered more queries.** 44788485 has takes and leases, and the queries of this tree. It played second. Both days had the seed 80201 and lasted only 240 s, and neither digests nor answers were checked.
The reports are in `bench/records/working-day`.

| | a412eb5d | 44788485 |
|---|---|---|
| Steps an hour | **945** | 780 |
| The bare step | 0.97 s | 0.99 s |
| The slowest server beyond the mean one, in ideal steps | 1.07 | 1.64 |
| The gaps at the two kills | 12.4 and 12.9 s | 12.0 and 8.9 s |
| Epochs that those kills ended | 2 | 0 |
| Queries never answered | 22 of 4,276 | 0 of 4,517 |
| Small and wide queries, 99th percentile | 2.8 and 8.9 s | 1.9 and 3.1 s |
| Large cutouts, median | 12.4 s | 7.0 s |

Nearly all of the loss is the slowest server's, in calm steps. Our guess is that [long queries no longer starve](../decisions/queries-that-starved.md), and so take more of a late server's core. Nothing has tested that, and one pair cannot rule out the machines.

## The question after the work on speed

The days on 320 machines ran on different hosts, and neither was release 0.7. **On the same 80 machines, in turn, how many times the steps of a412eb5d does this code make?** The target is 1.7, and a day on 600 is worth its cost from 1.4.
Two pairs of days with one seed answer that, and the two days of each build check each other's digests.

**It gained nothing: 15509741 made 0.94 and 0.96 times the steps of a412eb5d.** The days had the seed 80801, lasted 200 s each, and are listed in the order in which they ran.
The digests of each build's two days were equal. Answers and forces were not checked. The reports are in `bench/records/working-day`.

| | a412eb5d | 15509741 | a412eb5d | 15509741 |
|---|---|---|---|---|
| Steps an hour | 972 | **918** | 1,008 | **972** |
| The mean server's forces, s | 0.92 | 0.97 | 0.88 | 1.02 |
| The slowest server beyond the mean one, in ideal steps | 0.95 | 1.00 | 0.90 | 1.17 |
| What faults added to a step, s | 0.41 | 0.86 | 0.42 | 0.16 |
| The longest gap, s | 7.8 | 15.2 | 8.7 | 8.2 |
| Bytes sent a particle and step | 8.2 | 5.4 | 8.0 | 5.9 |
| Wide queries, 99th percentile, s | 12.1 | 4.8 | 8.0 | 6.7 |
| Large cutouts, median, s | 11.7 | 6.2 | 9.0 | 6.7 |
| Queries never answered | 7 | 0 | 4 | 0 |

- **The leaner walk does not show in a pool of this size.** In `evolve` it is 1.27 times as fast as a412eb5d's with 2 million particles on one thread, but only 1.12 with 32 million on 24 threads (three and two pairs, with AVX-512).
  We did not time 160 million. Our guesses are that dense leaves, which keep the old kernels, grow with N, that outlines make walks stall and repeat, and that queries now take more of the time that counts as forces.
- **The gain [on 320 machines](where-the-time-goes.md#after-it) was over 426e7306,** which may itself be slower than a412eb5d. The local day's gain comes mostly from stripes, which these machines do not need.
- In the first day of 15509741, five epochs ended because a server had "turned very slow", and only one slow CPU was planned, on another server. The second day had none. We do not know whether the host or the code caused that.

## The last days of release 0.8

Two more pairs, with the seed 80812, told whether the hosts had spoilt [the long day](an-hour-on-80-machines.md). They had that day's disks in files, so compare them only with each other.
**There is again no gain: f95798bd made 1.05 and 0.83 times the steps of a412eb5d.** Each build's two days had the same digests, and answers were not checked. In the first day of a412eb5d the researchers began 16 s late.

| In the order of running | f95798bd | a412eb5d | f95798bd | a412eb5d |
|---|---|---|---|---|
| Steps an hour | **720** | 684 | **810** | 972 |
| A step over the ideal one of 1.3 s | 3.7 | 4.0 | 3.3 | 2.9 |
| The mean server computes, s | 1.92 | 1.99 | 1.91 | 1.84 |
| The slowest server beyond the mean one, in ideal steps | 1.47 | 0.89 | 1.45 | 0.95 |
| The longest walk, kick and drift of the median step, s | 2.6 | 2.0 | 2.6 | 1.9 |
| What faults added to a step, s | 1.12 | 1.92 | 0.52 | 0.60 |
| Wide queries, 99th percentile, s | 9.4 | 11.8 | 6.2 | 6.4 |
| Queries never answered | 0 | 7 | 0 | 5 |

**In all four pairs so far, the slowest server is further behind than in release 0.7.** The last servers use about twice the CPU time that their step needs. Release 0.7 starved long queries, and hedged walks.

### Is it the urgent queries?

One day of 360 s without faults (seed 80813, 8a47f9aa) went through three rules for query work on a computing server, 24 s each, five times.

| Rule | Steps in each period | Steps in all | Wide queries: median and 99th percentile, s |
|---|---|---|---|
| Today's: work that has slack or is overdue is urgent, unless the server is late | 8, 7, 6, 6, 5 | 32 | 0.73, 5.2 |
| Every server acts as a late one | 9, 10, 4, 9, 9 | **41** | 0.72, 10.6 |
| All but small work waits for the step | 9, 7, 8, 7, 6 | 37 | 1.59, 15.8 |

Small queries were the same under all three. The order flatters the second rule, since today's always inherited the backlog of the third, and three epochs ended for slow servers.
So this was a lead and no proof. A second trial refuted it: the two rules made 63 and 65 steps. The rule did not change.
