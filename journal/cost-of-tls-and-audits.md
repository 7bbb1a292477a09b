# What TLS and the recomputation cost

Together they take about 6% more CPU a step, but on one-core machines they cost 9% of the steps an hour: the budget was 7%.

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
[performance.md](../docs/performance.md) has the current figures.

## What we left alone

Of the 1.5 ms a MB that TLS [adds](links-between-servers.md), the cipher is about 1 ms. On this CPU OpenSSL 3.0 runs
AES-256-GCM at 2.1 GB/s and ChaCha20-Poly1305 at 3.4 GB/s, so changing would save under 1% of a step. gRPC has no setting
for the ciphers of TLS 1.3, and which one wins depends on the CPU. Sending fewer bytes is the better remedy.
