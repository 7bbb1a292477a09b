# Who is last in a calm step

**The problem.** In [the fourth day on 80 machines](days-on-80-machines.md), the slowest server cost 1.56 ideal steps of 4.08, and [hedged walks](../decisions/hedged-walks.md) had not been shown to gain.
We followed that day's 151 calm steps through the servers' debug logs, and later those of a day on 600 machines. Figures are for the 80 unless they say otherwise.

## What the logs show

A calm step took 2.84 s, against 2.23 s before the researchers and the faults began. From the top of the tree, the median server kicked after 1.09 s, the ninth of ten after 1.49 s, and the last after 2.02 s. The next top came 0.76 s later.

| Share of a core | Particles | Busy, s | Steps in which it was the busiest |
|---|---|---|---|
| 1 | 3.0M | 1.82 | 147 |
| 0.5 | 1.3M | 1.43 | 3 |
| 0.4 | 1.1M | 1.22 | 1 |

- **The whole cores were nearly full.** They were idle for 18% of the day. The step's thread had 31%, queries and background work 11%, and other machines on the host took 9%. Our loop, our network thread and the work outside the process had 29%.
- **Bytes explain a server's time better than its particles do.** In a regression within each server, a megabyte of cells came with 75 ms, and one of records with 11 ms. Dense regions have more cells, so the first figure includes some of the walk.
- **Little of the lateness can be foreseen.** The logarithm of a server's time spreads by 0.23, and its correlation over two steps is 0.34 to 0.47. We replayed the logs with 48 further corrections of the shares, from six measures of load. The best gained 4%, and no measure was clearly better than today's.
- **Lateness feeds itself.** A server that had hardly waited before the top took 1.36 times its usual time for the walk, and one that had waited for a second 0.88. It has its cells, records and queries still to do.
- **The last server's process had used 0.37 s more CPU time than it usually did,** although it had almost no idle time to give away.

**This is why hedging gains so little there.** We estimate that a late owner's walk of one slice takes 0.14 s, and that the 2.3 MB which it exchanges with the helper cost it 0.1 s. In the prototype's trial, bytes were free.

## What we changed

The balancer's figures are from `balance_model`, whose case `dear-day` we fitted to these logs. Its slowest server takes 1.91 to 1.95 times the mean, where the real one took 1.85.
Each is a mean of the four seeds on which we also chose, and differences under 0.01 mean nothing.

| Change | Its own gain |
|---|---|
| Throttled servers get their full share. They had four fifths, which had [won before queries gave way](../decisions/balancing-noisy-machines.md) | 1.353 to 1.300 of the ideal step on 80 servers. A replay of the logs gives 4% too |
| In a turbulent pool a loan does not count when backups are judged, and a copy must gain more. A third of all takeovers had set off a copy of 8 to 28 MB | On 40 servers, copies fall from 0.95 to 0.49% of the particles a step, and in a healthy pool from 0.41 to 0.09%. The step gains under 1% |
| An owner must be later before it asks for help ([below](#a-day-with-two-switches)) | Not timed |
| The price of a hedged walk includes the slice's arrivals. On 600 machines, throttled servers had sent up to 31 MB for hedges in one step | Not timed |

We first spared copies in every pool. A quiet one then recovered more slowly when a third of its servers slowed, since those kept too many backups.

## A day with two switches

The next day on 80 machines (4f15cdde) had the first two changes. **It took 3.94 ideal steps in place of 4.08, but the slowest server's part stayed at 1.55.** The machines were others, and separate days differ by a tenth, so a gain of 4% can be neither seen nor excluded.
The three kinds of server were busy for 1.67, 1.47 and 1.38 s, and a whole core was the busiest in 120 of 168 steps. A replay finds nothing more to gain from larger shares for the throttled ones. In a step, 5.4 servers sent whole slices, where 8.0 had.

In that day we switched two things on and off by step, independently. The errors are standard errors over 157 calm steps of 2.61 s.

| Switch | The step, s | The median server's kick, s | Verdict |
|---|---|---|---|
| A server *hurries* once 70% of its neighbours have sent their next migrants. Wide queries and background work then stand still until its tree is published, for 1.5 s at most (1aa9eb7e) | +0.10 ± 0.06 | +0.02 ± 0.02 | Reverted |
| Hedged walks | 0.00 ± 0.06 | +0.08 ± 0.02 | Made rarer |

**We had expected the hurry to gain 3 to 4%.** It found the right servers: five in a step, among them the last in 93% of the steps. But not even the time from the last kick to the next top fell, which changed by 0.00 ± 0.04 s.
Probably little of what slows such a server is in those threads, and what is put off falls into its next walk.

Hedging had not been timed under queries before. There were 27 requests in a step, of which 17 were used, although only three servers ended after 1.5 times the median. Few came from owners that asked for several slices.
So an owner must now be late by 1.15 steps before its first request, and then asks until it is within 0.75 as before. If the sum of all hedges gained nothing, the most urgent should gain something. That is reasoning, and no measurement.

## A centre that moves

On 600 machines, one bucket or so at a galaxy's centre took 1.4 s of CPU time, and stayed on two throttled neighbours for 45 steps. Their steps took 4 to 8 s.
The server neither lent a slice nor lost its share, so the balancer must have seen the cost and called it a hot region. We infer that it dealt out the place where the centre had been two steps before: the centre moves by about its own width in a step.

Such a region now counts as ordinary work, and its whole slice is lent. In the model's cases `nucleus` and `dear-nucleus`, on 40 servers and eight seeds, the step fell from 2.00 to 1.77 and from 1.60 to 1.40.
A bucket cannot be divided, and each slice that the centre enters costs two or three slow steps. So this is only a second line of defence, after making the centre cheap.

## What did not pay

We expected loans to lose. A borrowed slice brings about 1.6 MB of cells, and the mean server's cells grew from 4.7 to 7.1 MB during the run. The model charges for that, and still prefers today's loans.

| `dear-day` on 80 servers, with full shares | The step over the ideal |
|---|---|
| As it is | 1.300 |
| A loan's overhead at 0.08 and 0.12, in place of 0.035 | 1.301, 1.328 |
| Its price at 0.25 and 0.6, in place of 0.08 | 1.321, 1.341 |
| A higher overhead, and cuts that move more readily | 1.347 |
| A calmer forecast of the speeds | 1.304 |

Eleven more settings of the loans, the backups and the slices' sizes lay between 1.294 and 1.302. We did not build these, for which the logs give an upper bound:

| Idea | At most |
|---|---|
| A taker begins before the lender's last record is synced | 0.04 s a step |
| Nobody waits for cells, say because a late server puts its records off | 0.09 s, and every commit would be later |
| A helper's own step always goes first | 0.02 s |

## The busiest server's bytes

Its 51 MB in a calm step were 2.8 times the mean owner's. Queries had 15 of them, whole slices 12, cells 10, changes 9 and hedges 3.
**Without any queries, copies or hedges, the busiest would still send 2.2 times the mean,** since half of the pool has under half a core, and a galaxy's core needs up to five times the halo's bytes for a change.
So 1.8 could be had only by leaving the fast servers idle, and we did not try.
