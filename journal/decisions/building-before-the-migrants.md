# Building the tree before the last migrants

**The problem.** We followed the longest path through the calm steps of [80 one-core machines](../trials/days-on-80-machines.md), from the times in their logs. Of a step of 2.04 s,
1.51 s passed until the last server had kicked. That server needed 0.30 s more for its drift and its tree, but the pool needed 0.53 s.
In 31 steps of 32 the last tree was another server's. That was mostly a large neighbour, which had stood idle until the slow server's migrants came.

## Options

| Option | Verdict |
|---|---|
| Compute the near field while waiting | Not built. Each tolerance in the walk follows from the far field, so with the same bits only the pulls between pairs of leaves could be computed early. They are about a tenth of a step, and would take 256 bytes a pair to keep |
| Walk and kick the edge first, and send the migrants early | Not built. Half of the buckets are at the edge, and they are the ones that wait for remote cells |
| Build with no migrants at all, and then mend | Not built. Migrants between a server's own slices reach most of its buckets |
| **Build when three quarters of the senders have written, and then mend** | Chosen. By the logs it gains 0.15 s of a calm step and 0.2 s of a loaded one, even if two fifths of the tree's work remain |

The latecomers are merged into the sorted particles, and a bucket with the same name and count as before is kept. Its particles only get new slots,
since a slice still takes its arrivals in a fixed order. So neither a force nor a record depends on who was last.

**The cost.** The buckets that gain a particle are built twice, in time that would otherwise be idle or go to queries. Their first copies keep their memory until the tree is freed.

**Measured.** On 80 one-core machines without researchers, we switched it on and off from step to step. Over 86 steps of 2.10 s it gained 0.11 ± 0.05 s, and cost a server 0.044 s of CPU time.
About a third of that cost was a loop that compared each slot with every place of insertion. With a table in its place, a second such trial of 94 steps gained 0.16 ± 0.04 s of 2.16 s, and cost 0.022 s.

## Exchanging cells before the top

The same logs showed that the last server of a step had waited 0.12 s for cells. We had believed that the interior of a domain fills that wait.
A count in `force_bench` showed otherwise: the packets above the buckets need remote cells too, so hardly any bucket can begin until the first replies have come.
Walking the buckets at the edge first, in three different orders, changed nothing.

So a server now sends its first requests as soon as its own tree is built. It describes its new buckets in the field of the last step's top, and each peer answers from the nodes that it has just published.
The true top then shows what is missing. This moves about half of a step's bytes, with their coding, into the wait for the slowest server. On 20 local servers it sent 2% more bytes of cells.

In that second trial it shortened the time after the top by 0.125 s, but delayed the top by 0.056 s. **The net gain was 0.07 ± 0.06 s,** which is likely but not sure.
The mean server's walk lost 0.19 s of work. Its wait for cells grew by 0.06 s, where we had expected it to vanish. We take that to be the wait for the last servers' replies, which a server's own answering used to hide.

**Nuclei.** A few leaves in each nucleus walk the whole tree alone. On the 80 machines, the busiest server sent 240 requests a step, and the mean one 41.
The finest such leaf of each bucket now counts as a target in the next step, and its bucket is walked first. With moving particles on 70 servers, `force_bench` gave the busiest 100 to 150 messages.
Before, it had 240 to 280 on 64 and 80 servers.

## A small pool

`bench/time_to_solution.py ... ordinary` ran three servers of two threads on a quiet machine, with the two builds in turn. The pool's time over `evolve`'s was 1.37, 1.71 and 1.61 at 8b44d3dd, which had only the first early tree.
With all of the above, at 30f5a0b1, it was 1.46, 1.31 and 1.39, with the same digests. The ranges overlap, and the median misses our target of 1.35.
In a profile of an earlier build, threads other than the step's had 14% of the CPU time, and a small pool has too little idle time to hide that.
