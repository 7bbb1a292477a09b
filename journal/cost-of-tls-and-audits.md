# What TLS and the recomputation cost

They cost 9% of the steps an hour against a budget of 7%, until leaner links and samples halved the CPU that they take.

## How it was measured

`driftwell run --ic merger:n=6e6,seed=32 --servers 3 --threads 1`, with the defaults and with `--no-tls --audit-share 0`,
in turn, for 12 steps each. The machine was a shared 32-core AMD EPYC virtual machine under heavy other load. There the
time of a step varied by a factor of two between like runs, and even the CPU time of the same arithmetic by a fifth, so
neither can show an effect of 5%. Our first comparison of CPU times put TLS alone at 18%, which was that noise.

So we took each thread's CPU time from `/proc`, and divided the server's total by that of its compute thread, which does
nearly the same work either way and slows down with the rest.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| TLS, and 1% recomputed | 1.226 | 1.211 | 1.207 |
| Neither | 1.145 | 1.161 | 1.151 |

That is 5.4% more. Drawing the sample adds about 0.3% on the compute thread itself, by `perf`. A one-core server that is
never idle would lose as much of its steps an hour; this is not a direct measurement of them.

Most of it is TLS: the network's thread takes 0.041 to 0.053 s a step with it, and 0.026 to 0.031 s without.

## On real machines

That estimate was too low. On eight virtual machines, three alternating pairs of runs lost 8.9%, 8.6% and 9.6% of their
steps an hour. Records are encrypted just when the one core is needed for the next drift.

## Halving it

We had left the cipher alone as worth under 1%, and taken the audit for the 1% that it recomputes. Both were wrong.
We measured again with eight servers of 2M particles, each held to a core.

**The links** [left gRPC](links-between-servers.md) for a faster cipher and fewer copies.

**The audit** took 2.4% of a server's CPU. To learn which cells a sample needs, the server walked its buckets again and
summed all their forces, only to drop them. It now skips the sums, and sends a checksum in place of the forces.
Milliseconds a step, as means of 200 samples; the second run's whole step was a fifth slower, from the machine's load:

| | Walk | Pack | Unpack | Recompute | Share of the CPU | Sample |
|---|---|---|---|---|---|---|
| Before | 6.1 | 3.9 | 2.5 | 4.0 | 2.4% | 770 kB |
| After | 4.2 | 3.4 | 2.5 | 4.6 | 1.8% | 455 kB |

A sample goes to one of the server's own followers, so audits add no peers however large the pool.

**With or without TLS,** a record now travels beside its message and not inside it, which saves three copies, and
checksums use xxHash's widest vectors, which ran 4.4 times as fast.

All of a server's CPU time over its compute thread's, for steps 13 to 36 of three seeds, taken in turn:

| | TLS and 1% recomputed | Neither | Cost | With drawing the sample |
|---|---|---|---|---|
| Before | 1.215, 1.245, 1.194 | 1.105, 1.150, 1.143 | 7.5% | 9.0% |
| After (`c336d79`) | 1.105, 1.155, 1.131 | 1.094, 1.099, 1.076 | 3.7% | 4.6% |

This time the first row agrees with the real machines. It is still CPU time on a busy machine, not steps an hour:
on real machines, twelve pairs of runs
lost 6.9% of those on average, with a standard error of 1.1% ([performance.md](../docs/performance.md)). So the CPU time was too hopeful again.

## What we left alone

- The cipher is now most of TLS's cost. Newer code for AES-GCM, with the vector instructions that this CPU has, should be
  several times as fast. It will come with a newer OpenSSL, and the timing at start-up will then choose it.
- Auditing 8% at every eighth step would send fewer surrounding cells for each bucket, but leave most steps unchecked.
