# Watching the forces

The operator's machine compares stored kicks with direct summation, and takes nothing on the word of a single lab.

## The problem

An independent review made a member with 14% of the particles compute forces that were 1% too strong, and send no audit samples. After 1,000
steps there was no alert. We had planned to let the auditor choose the samples. That would not have helped: a sample carries its own sources and
is never compared with the stored kicks, so a liar can answer it honestly. The route `force-check` does read stored steps, and its 99th
percentile rose from 0.24% to 1.04%.

## The choices

**Not through `force-check`.** Its gateway and its relays merge the sums, and one holder answers for each slice, so any of them could hide an error
or invent one. The command asks every holder directly. An answer is a pure function of the slice, so honest holders give the same bytes. When they
do not, the operator's machine computes the answer from a copy that fits the digest. A holder is judged only against its *own* copy, because the digest can be forged.

**Who computed a kick.** A slice's owner does, but the store does not record the owner, and a holder's word on it could be a lie. Every server in the
plan knows all the owners, so each now remembers them for the recent steps, and the labs vote. Only particles that stayed in their slice are drawn. The
sender of a migrant could otherwise alter its velocity, and have the receiver blamed.

**The statistic.** A mean along the force would find smaller biases, but it is blind to others, and the method's own errors are correlated within a
cell, so its distribution is unknown. We count the kicks whose error is over five times the accuracy. For random particles that count is binomial whatever
the correlations. Even if 5% of an honest server's kicks were wrong, a third of 64 would be wrong less than once in 10^11 samples. The first sample is as small as two particles a server,
and only chooses whom to look at. The verdict uses a fresh one.

**When.** The waits are uniform from 0 to 18 minutes. With fixed waits a liar would need to be honest only every ten minutes. With random waits of at most
ten, the cost would be over 1%.

**The alert** is a signed record, like a revocation. A hostile leader could drop or forge a plain note of the configuration.

## Measurements

All are from one busy machine. Honest pools, with a check every second or so:

| Run | Servers | Checks | Kicks | Wrong kicks | Servers named |
|---|---|---|---|---|---|
| Merger, 300,000 | 12 | 181 | 48,008 | 30 | 0 |
| Cold collapse, 300,000, before the bounce | 12 | 205 | 54,403 | 8 | 0 |
| Cold collapse, 100,000, long after the bounce | 8 | 138 | 22,080 | 0 | 0 |
| Galaxy in an external halo, 200,000, physics version 4 | 6 | 205 | 36,682 | 20 | 0 |

In a pool of eight, three servers were paused in turn with no alert. Then one skewed its forces by 1%. All 31 checks that followed named it and no other, and in the
first all 64 kicks were wrong.

A check of 96 kicks took 3.1 s of CPU on each of three servers with two million particles. The direct sums are 0.7 s of that, at 1.7 ns a pair, and we
take most of the rest to be the rebuilding of the slices from their logs. A pool of up to 80 servers checks at most 160 kicks, which comes to 3.5 s in 540, or 0.65%. The second
samples add about a tenth of that. We aimed at 0.5%. With 600 servers the same arithmetic gives 2%.

## What failed, and what is left

At first a check needed both steps to be of one epoch, and a holder that refused one question was not asked the others. On an overloaded machine 27 attempts
failed to find their slices, and one found no copy. We removed both rules.

False masses from a neighbour make an honest server's forces wrong. The check has each lab's pull on each particle, so it can tell when the errors are a
multiple of another lab's pull, and then names both. To be sure in every case, each server would have to keep its neighbours' signed cells. We did not build that.

A run with substeps stores no single kick. Its last one could be stored, but a liar would then lie in the others.
