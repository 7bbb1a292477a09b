# The last server

Every step waits for its last server. On 24 local servers that one's walk took 1.9 times as long as the typical one's, and on 320 machines 3.2 times.
Two changes came of following it: queries give way on a *late* server, and replies of cells begin with an *outline*. Together they made a local step about 15% shorter. No change to the balancer reached the 5% that we asked of it.

## Why the last server is last

e3ba1740 logs each thread's CPU time and the balancer's forecasts, and `bench/day/probe.py` of that commit sums them up. Its switches are variables of the environment. These three days had large packets, so that the network hides nothing:

    bench/working_day.py local --servers 24 --particles 1000000 --wander --network large-packets --no-faults --seconds 140 --seed 80102 --trace

They ran once each, in turn, on a 32-core AMD EPYC virtual machine. **Its host was unequally busy:** the machine waited 410, 80 and 253 s for its cores. So compare the ratios, and not the steps an hour.

| | Before | With both changes | And cheaper loans |
|---|---|---|---|
| Steps an hour | 1,337 | 1,903 | 1,594 |
| **The step over the mean server's busy time** | **1.98** | **1.67** | **1.61** |
| The logarithm of the last walk over the typical one | 0.78 | 0.60 | 0.60 |
| Of that, work that the plan gave it knowingly | 0.16 | 0.17 | 0.13 |
| A speed below the forecast | 0.32 | 0.29 | 0.35 |
| The process's other threads | 0.24 | 0.08 | 0.06 |
| More CPU time for the same work | 0.09 | 0.09 | 0.06 |
| Small queries: median and 99th percentile, s | 0.12, 0.88 | 0.11, 0.75 | 0.12, 0.89 |
| Wide queries: the same | 0.65, 2.6 | 0.64, 2.5 | 0.94, 5.5 |
| Large cutouts: median, s | 4.6 | 4.6 | 5.6 |
| `centres`: median and 99th percentile, s | 1.8, 5.7 | 2.0, 8.4 | 2.7, 10.5 |

The wide queries of the third day may have suffered from its host, or from having less idle time. One day cannot tell.

## Queries give way on a late server

In the first of those days, the last server gave 712 ms of CPU time to its walk and kick, and 324 ms to queries and background work. The queries' share is a tenth, but *slack* and *overdue* work were not held to it.
Slack comes from the last step's waits, and those say little about this step. We had guessed that [letting large cutouts be overdue](queries-that-starved.md) had cost 80 machines their steps.
That is probably a part of the loss: bulk work and HTTP took 116 of the 324 ms. We did not switch that change by itself.

[An earlier entry](giving-way.md) held that a server cannot know that it will be last. But all walks begin together, so a server can compare the part that it has done with the mean server's time, which each plan brings.
While it is a quarter behind, no query work is urgent, and bulk work, sorting and background work wait. Wide scans keep their share, since each needs every server, and some server is always late.
In a pool whose servers are all equally burdened, the mean includes the burden, so nobody is late and nothing starves.

The balancer no longer hears of the time that queries took from a step. Its correlation over two steps was 0.2, and an early server that gives way to queries would otherwise look slow. This was not switched by itself either.

In a replay of a traced day on 320 machines, we took each kind of thread out of the servers' walks:

| | The longest walk and kick of a step, s |
|---|---|
| As it was. The mean was 0.77 s | 2.48 |
| Wide and bulk work, sorting and background work at a tenth together | 2.37 |
| Without those | 2.16 |
| Without HTTP too | 1.93 |
| Without any queries | 1.82 |
| With all queries, but no time stolen by the host | 2.03 |

## Outlines

We had believed that a server which lacks one peer's cells walks the rest of its domain meanwhile. We cut a merger of 16 million particles for 24 servers, and withheld the replies of one server, for three such servers in turn.
**Of the peers that needed anything from it, most could walk nothing at all, even if its reply had only 6 kB.** A packet above the buckets stalls for one missing cell, and all buckets below it wait.
The last server's replies always come after the top. It also coded all 7 MB of them before it sent the first.

Now it answers first, even before it joins the top. A long reply begins with what the packets above the buckets will open, and the rest follows unasked.
With only those outlines, its peers could do 52 to 100% of their walks, and most over 80%. In one sphere cut for eight servers it was 12 to 100%, since most buckets there lie at a border.

With outlines from 8 kB on, a server sent 3.6% more bytes of cells, and 52 messages in place of 40. We then raised that size to 30 kB.
With large packets the mean wait for cells is only 0.07 s, and it fell to 0.06 and 0.04 s. On an ordinary network it was 0.26 s before links had stripes. **We did not time outlines by themselves there.**

**What they cost, by count.** The recorded messages of a step had risen by 22%, and a review asked for the outlines' part. In the four simulated pools of `tests/counts`, with physics version 13:

| | Messages of a server in a step | Bytes of a particle in a step |
|---|---|---|
| Without outlines | 32.5 | 27.1 |
| With them | 37.3 | 28.9 |

So they are 4.8 of the 6.6 further messages. At 57 µs each that is 0.3 ms of CPU time, and their bytes take 0.5 ms of a gigabit link. The twelve further messages of the larger pool above take 0.7 ms.
Details follow their outline unasked, so they add no round trip. That is under a tenth of the 10 to 30 ms by which the wait fell, so the outlines stay. Their gain on an ordinary network has still not been timed.

Outlines at once showed a fault of the new walk of physics version 12, through a wrong digest in the simulator. That walk chooses a pair kernel by a leaf's heaviest particle, and a leaf that came first as a stub never got that mass.
Follow-ups had filled too few such leaves for any test to see it.

## What did not pay

| Idea | Evidence | Gain |
|---|---|---|
| Loans at a quarter of their price, for any late server, by a quicker forecast | The third day above. Loans doubled. In the model of real machines, where a loan's cells are dear, low prices gain nothing | 4% locally, within the noise |
| Cuts that creep toward the earlier neighbour in every step (7fee4deb) | `balance_model`, with a case like the local day | Under 1% |
| More work at once for a server with under 0.95 of its share | The same. It ends most of the slow servers' idling, but the moves cost more | −3% |
| A taker does not wait for its slice | On 320 machines, takers delayed the top by 0.016 s a step, and locally by 0.02 to 0.09 s. The 0.49 s of [an earlier chain](../trials/an-ordinary-network.md) were the lender's own computing and the record's transit | Under 3% |
| A server that was slow sheds far more | Fifteen rules in the replay of 320 machines. Of the walks that took 1.8 times the median, only 23% had taken 1.4 times two steps before | Under 1% |
| The same, if a plan could follow the step just before it | The same replay. The leader would have to plan while the last servers still walk, and could know only a part of that | 10% of the longest walk at most |
| Only whole cores compute | The same replay, without queries | −6% |
| Throttled servers get 0.7 of their share | The same. They were last in most steps there, but [on other machines](../trials/who-is-last.md) and locally the whole cores were | 8% on 320, and 4% on 80 of them |
| That, learnt during the run from the tails of both kinds | The same | 3% at most |

Locally the slow servers do idle. They had 0.80 to 0.87 of the full ones' planned time, most likely because a slow server can lend to a fast one, while a fast one's slice is too large for it. That is 5% of the pool's speed.

## What stands in the way

On 320 machines the last server's own kick, drift and tree took 0.9 s after its walk, and all other servers and hops added only 0.2 s. So a step is still its slowest server's busy time.
Without queries, the longest walks of a step took 2.02, 1.66 and 1.50 s, and the tenth 1.17 s, against a mean of 0.74 s. Their servers had mostly lost half of their core to the host, with no warning.
No plan can foresee that, and [a helper costs such a server as much as it spares it](hedged-walks.md). What is left is to let early servers walk before the top has come. Each force's bits depend on that top, so it needs a new split of the force into a near and a far part.
