# What TLS and the recomputation cost

They cost 9% of the steps an hour against a budget of 7%, until leaner links, a faster cipher and better timing cut their CPU to a third.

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

**The links** [left gRPC](../decisions/links-between-servers.md) for a faster cipher and fewer copies.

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
lost 6.9% of those on average, with a standard error of 1.1% ([the record](../../bench/records/earlier/speed.md#eight-real-machines)). So the CPU time was too hopeful again.

## Looking for a margin

In a profile of eight pinned servers the cipher was 17 ms of a step's 655, and the audit about 11.

**The cipher.** We had meant to wait for an OpenSSL with vector code for AES-GCM. But Debian 12 has Intel's IPsec library,
and OpenSSL lets a provider bring one algorithm. With records of 16 KiB, on a busy machine:

| | GB/s |
|---|---|
| OpenSSL 3.0, AES-128-GCM | 1.9 |
| OpenSSL 3.0, ChaCha20-Poly1305, which the links had chosen | 2.9 |
| The IPsec library's AES-128-GCM, held to AVX2 | 2.2 |
| **The same with AVX-512 and VAES** | 8.3 |

`network_bench 24 30 tls` went from 1.37, 1.69 and 1.37 ms a MB to 1.07, 0.83 and 0.92, taken in turn; without TLS it is 0.44.
The price is 200 lines, 15 MB of program and about 4 MB of memory. The wire is the same, and a CPU without VAES still chooses by
timing. Unlike ChaCha20, AES-GCM wears its key out within days on such a link, so keys now change every 64 GiB.

A server's CPU time over its compute thread's again, for steps 11 to 38 of six new seeds, taken in turn:

| | Runs | Mean | Cost | With drawing the sample |
|---|---|---|---|---|
| Before (`d3506d2`) | 1.136, 1.129, 1.125, 1.143, 1.139, 1.122 | 1.132 | 3.5% | 4.5% |
| After (`a065fb1`) | 1.116, 1.113, 1.114, 1.125, 1.110, 1.115 | 1.116 | 2.0% | 3.0% |
| Neither TLS nor audit | 1.100, 1.090, 1.094, 1.097, 1.087, 1.095 | 1.094 | | |

The steps of those runs took from 0.76 to 1.22 s whatever the build, so they show nothing. Five more pairs, at a steadier time,
lost 11.7, −3.9, 5.4, −5.6 and 0.4% of their steps an hour to TLS and the audit: 1.6% on average, with a standard error of 3.2%.

**The audit's timing.** A step lasts as long as its last server, and that one drew its sample before it sent the migrants that
everyone was waiting for. It also repeated another's sample in the middle of its own forces. Now the sample is drawn after the
migrants have left. An auditor puts a sample off until it waits for the others, but for 3 s at most, and no more than four of them.
Every step is still sampled, and as much of it.

To see this through the noise, a test build changed between the two ways every five steps, on eight pinned servers with 500,000
particles each and **5%** audited. In four runs of 600 steps the new way's steps were 4.4, 2.5, 1.6 and 4.6% shorter. Leaving out the two
steps after each change, they were 5.1, 3.0, 3.8 and 5.5% shorter, each with a standard error of about 1.2%. At the default share the
gain will be smaller, and we did not measure it.

## What we left alone

- The idle scheduling class would time the audits with no code of ours. But another program on the machine would starve them, and
  they share malloc's lock with the heartbeats.
- A late server could skip its sample and draw a double one later. That leaves steps unchecked.
- OpenSSL copies each record twice more in each direction, within the cache. All of the network thread's copying is 3 ms a step.
- Outside gravity the profile is flat. The largest are the digest, at 2.5% of the compute thread, and the drifts, at 1.8%.
- Auditing 8% at every eighth step would send fewer surrounding cells for each bucket, but leave most steps unchecked.

## On real machines

95 alternating pairs of runs, on 35 pools of eight one-core machines, lost 3.7% of their steps an hour, with a standard error of 0.4% (4839dc7).
Single pairs ran from −10 to 15%, which is why a dozen had never settled it.

## Removing our own cipher provider

A review asked whether the provider around Intel's library earned its place. It was 210 lines that handled nonces and tags
themselves, in the one part of the system where a mistake would not show in any test of the results.

`network_bench 6 22`, five times each in turn, on three cores of a busy AMD EPYC with VAES. The figure is the CPU time for
sending one MB and receiving another.

| | Runs, ms | Median |
|---|---|---|
| With the provider | 0.68, 0.90, 0.99, 0.84, 0.87 | 0.87 |
| OpenSSL alone | 1.12, 1.50, 1.31, 1.54, 1.30 | 1.31 |
| No TLS | 0.61, 0.67, 0.53, 0.52, 0.63 | 0.61 |

So it saved 0.44 ms a MB. A server with 2M particles sends 21 MB a step, which makes 9 ms: 0.8% of a healthy step of 1.2 s, and
0.3% of a step under the full load of faults and queries. At two steps a second it would be 1.8%, and less as records shrink. We
did not measure steps an hour, since the pairs of runs above show that it takes about a hundred to see one percent.

We removed it. The program is 15 MB smaller, a server takes 6 MB less memory, and the build needs no package that only x86-64
has. Commit bfef5e3 has the provider.
