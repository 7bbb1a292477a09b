# Building the tree before the last migrants

**The problem.** We followed the longest path through the calm steps of [80 one-core machines](days-on-80-machines.md), from the times in their logs. Of a step of 2.04 s,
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
