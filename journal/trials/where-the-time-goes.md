# Where the time goes on hundreds of machines

**The question.** When do half, nine tenths and all of the servers finish each phase of a step, what do they do until then, and why are the last ones last?
On 80 machines the slowest server had cost far less than [on 600](the-day-on-600-machines.md), so only a large pool could tell.

**This is not the full size.** The job has 600 servers. We were allowed 500 machines at most, a start of 497 failed, and we then asked for and got 321.
So the day had 320 servers of one virtual core, with 640 million particles, the usual speeds, faults and researchers, and large packets. Their bare steps differed by a factor of two, and their network costs them more CPU than a real one would.

The method is `working_day.py` with `--trace`, whose table comes from `bench/day/timeline.py`. The reports are in `bench/records/320`.
N and the identity sum were right in every commit. Digests and answers were not compared with anything, since one machine cannot hold such a step.

## Before the work on speed

426e7306 played one day of 600 s with the seed 80601. **It made 876 steps an hour. A step took 4.11 s, which is 5.3 times the limit of its code, and 13 times that of the multipliers.**

| The least time of a step | Seconds | How it was counted |
|---|---|---|
| This code, with perfect balance and nothing else to do | **0.78** | `evolve` took 0.56 s for a server's particles on these machines, and the mean server has 0.715 of a core |
| The same, if only the walk's multiplications counted | 0.32 | They need about 385 of the 930 cycles that a particle takes |
| The network | 0.13 | A server sends 16 MB a step, which would take that long at 1 Gbit/s. It can overlap with computing |
| Hops that nothing can overlap | 0.09 | Migrants, borders, two rounds of summaries, a request and its cells, at 15 ms each |
| The disk | None | 26 MB a step, written while the next step computes |

Steps between faults took 3.55 s, and faults added 0.56 s to the mean. The table has the mean of 117 rounds without a new epoch, in seconds from the moment at which the median server got the top of the tree.

| Phase | Half | 90% | The last | The long tail |
|---|---|---|---|---|
| The top has arrived | 0.00 | 0.06 | 0.17 | 0.11 |
| Forces and kick | 0.74 | 1.14 | 2.52 | **1.38** |
| Drift | 0.87 | 1.34 | 2.66 | 1.32 |
| Migrants taken in | 2.12 | 2.69 | 2.87 | 0.18 |
| Tree published | 2.66 | 2.83 | 3.38 | **0.55** |
| The next top has arrived | 3.55 | | | |

| Until 90% had published their trees | Share of the time |
|---|---|
| The step was at work | 32%: forces 20, tree 5, kick 4, drift 2, migrants 1 |
| It waited | 68%: for migrants 41, borders 15, summaries 5, cells 4, a slice 2, the plan or the top 1 |
| A core of full speed computed | 40%: the step 30, queries and background work 7, the loop 3 |
| It sent and received | 18%: our network thread 3, and 15 outside the process, which is mostly the virtual network |
| It stored, or waited for the disk | 1% |
| The host took it away | 6% |
| It was idle | 35% |

| Why the last server to kick was last | Rounds | Its seconds behind the 90% |
|---|---|---|
| Other work took its core | 68 | 1.36 |
| The host took its core | 29 | 1.60 |
| It waited for cells | 12 | 1.17 |
| It had more computing than usual | 4 | 1.09 |
| A planned fault | 4 | 0.96 |

No server was last more than five times. A finer count by threads, over 120 rounds, found that the last server was sending a large cutout to its client in 38, and was a holder of one in 14. In 46 the largest thing that was unusual about it was time that the host took, often for two or three steps in a row.

| Queries | Median | 99th percentile |
|---|---|---|
| Small | 0.22 s | 1.7 s |
| Wide | 0.45 s | 3.2 s |
| Large cutouts | 4.6 s | 27 s |

All 10,975 queries were answered. The 17 faults and the returns of their servers opened 16 epochs, and the longest gap between commits was 17 s.

**So it is the tail.** Nine servers in ten have kicked after 1.14 s, and everything after that waits for a few. We had expected the mean server's work and the balancer's shares to matter more: a share that was always too large explained no round at all.
The work that follows from this is [to keep queries off a late server](../decisions/the-last-server.md), [downloads included](../decisions/downloads-and-late-steps.md), and to mend faults inside the epoch.

## After it

3ad87361 has the leaner walk, fewer bytes, and the rules for late servers. It played the first 400 s of the same day on 320 other machines, whose bare step for the old code was the same.
**It made 1,071 steps an hour, where the old code had made 900 in those 400 s.** That is one day each, and separate days differ by a tenth. A step took 3.36 s, which is 4.3 times the old code's limit, and about 5.5 times that of the new code if its `evolve` is 1.3 times as fast there too.

**This was the third attempt.** In the first, issuing the researchers' tokens [flooded the leader](../decisions/tokens-that-came-back.md), the run stood still for 41 s, and a token's command failed. The second stalled likewise with the run paused.
For the third, the tokens were issued one at a time before the run was submitted, so its day began at step 29 in place of 67. The flood's mend came later, and has not run at this size.

The table has the mean of 95 rounds, with the old code's figures in brackets.

| Phase | Half | 90% | The last | The long tail |
|---|---|---|---|---|
| The top has arrived | 0.00 | 0.05 | 0.15 | 0.10 |
| Forces and kick | 0.63 (0.74) | 0.92 (1.14) | 2.12 (2.52) | **1.20** (1.38) |
| Drift | 0.71 | 1.06 | 2.41 | 1.35 |
| Migrants taken in | 1.65 | 2.21 | 2.61 | 0.40 |
| Tree published | 2.20 | 2.42 | 3.01 (3.38) | **0.59** (0.55) |
| The next top has arrived | 2.98 (3.55) | | | |

Until 90% had published, the step was at work for 33% of the time, and waited for migrants for 38%, for borders for 15% and for summaries for 8%.
A core of full speed computed for 42%, sent and received for 17%, was taken by the host for 5% and was idle for 35%. Its disk took under 1%.

| Why the last server to kick was last | Share of the rounds | Its seconds behind the 90% |
|---|---|---|
| The host took its core | 41% (25%) | 1.33 |
| Other work took its core | 22% (58%) | 1.03 |
| It waited for cells | 18% (10%) | 0.96 |
| It had more computing than usual | 12% (3%) | 0.94 |
| A planned fault | 7% (3%) | 1.96 |

Small queries took 0.20 s at the median and 1.2 s at the 99th percentile, and wide ones 0.45 and 4.2 s. Large cutouts took 5.2 s at the median, where they had taken 4.6 s. All were answered.
Bytes sent fell from 7.9 to 5.2 a particle and step. No change was switched on and off within this day, so it does not say what each gained.

## What stands in the way

- **The tail hardly shrank.** Queries now seldom make a server last, but the next cause was close behind. Without any tail, a round would take about 1.2 s in place of 3.0.
- **The largest cause is now a host that takes a core away for a step or two.** No plan can foresee that, so only repeating that server's work elsewhere can help. The other cores are idle for a third of the time.
  [Hedged walks](../decisions/hedged-walks.md) gained nothing on 80 machines, but there the tail was 0.5 s and the cores were nearly full. That trial should be made again at this size.
- **One server of full speed was last in 14 rounds,** and the mean drift's tail grew. We have not found why.
- **Faults still add 0.54 s to the mean step,** since each ends the epoch. [Takes](../decisions/takes-and-leases-held-back.md) are meant for that.
