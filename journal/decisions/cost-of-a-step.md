# What a committed step costs besides its gravity

Replaying logs was the largest cost that could simply go; what is left is mostly the sending and writing of the kicks.

## The profile

`perf` on four whole one-thread servers with 2M particles each of `merger`, over steps 15 to 63. The machine, a shared
32-core AMD EPYC virtual machine, was overloaded by other work, so wall times meant nothing and CPU times were nearly twice
those of a quiet one. Compare within a column. Milliseconds of CPU for each server and step:

| Threads | Before (two runs) | With bases from the owner |
|---|---|---|
| Compute: tree, forces, drift and kick | 720, 806 | 770 |
| The network, the loop and gRPC's own | 152, 145 | 189 (more migration, and one recovery) |
| Chores: folds, audits and the scrub | 63, 61 | 16 |
| Writing | 13, 13 | 16 |

Of the compute thread, drift, strays, kick, diagnostics and digest together were about 55 ms, and no one of them over 14.

## Bases from the owner

Each holder used to rebuild each slice from its log every 48 steps, to write a new base. So every change was read back from
the disk and applied twice more, once by each holder, in bursts of 100 ms on a different server each step. We first meant
to make the replay faster. But the owner has the slice in memory: it now packs it and sends it in place of that step's
change. This costs 0.4 more bytes sent a particle-step and the same bytes written, and took three quarters off the chores.

Spreading the bases evenly over the steps would be wrong. A step lasts as long as its slowest server, so all servers send
theirs in the same eight steps of the 48, one slice each, and the other forty wait for nobody.

What is given up is a routine proof that each log rebuilds its slice. Checksums and the scrub still cover the bytes, and
every takeover, query and kept step checks the digest. Holders still fold a log that missed its turn.

## Holding records back

Sending and writing a step's records takes the core just when the next step's drift wants it, while that step's round trips
leave it idle. Commit 1bf07c7 could hold the records back for those waits. On eight virtual machines with 2M particles
each, timed alternately, the median step was 0.680 and 0.641 s without, and 0.630 and 0.652 s with. That is within the
noise, and holding records delays commits, so it was removed. A larger pool has more idle time, and there
[it came back](when-to-send-records.md).

## Huge pages for the heap

Where the kernel gives huge pages only on request, a server took 78,000 to 96,000 page faults in its first 63 steps, and
2,300 to 2,500 with its heap on huge pages. Peak memory was the same within the noise. We expected a faster step too and
found none: the fastest steps of `evolve` were 0.396 s without and 0.400 s with. The arrays that are read at random were on
huge pages already. We kept it for the start and for servers that grow, since a virtual machine pays dearly for a fault.

## Memory

A server with 2M particles has about 300 MB of its heap in use, in a heap of 350 to 365 MB. The particles are 138 MB of that,
and most of the rest is the tree and its sort. The kicks were held twice, to undo a step and to store it, and now share
one buffer. 150 bytes a particle would need a narrower particle than our 65 bytes.

## Weighed and not built

| Idea | Why not |
|---|---|
| Hand a record to the network and the disk without Protocol Buffers' three copies | The loop spends 7 to 8 ms on copies, under 1%. [Built later](../trials/cost-of-tls-and-audits.md) |
| AES-128 in place of AES-256 | All encryption is 24 ms, and gRPC has no setting for the ciphers of TLS 1.3. [We left gRPC later](links-between-servers.md) |
| Send each kick as its difference from the last, which we guess would halve the bytes | Followers would need the last change in memory. It is the next thing to try where the network is dear |

One thread still does all of a server's encryption, at 2 ms a MB. That overlaps the next step, but on a server with
dozens of cores it will take longer than the forces.
