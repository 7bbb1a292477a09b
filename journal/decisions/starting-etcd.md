# Starting an etcd council in half a second

One voter starts 250 ms before the others, which avoids a mutual wait of up to four seconds. This no longer applies, since [etcd was deleted](deleting-etcd.md).

## The problem

Councils are [thrown away, never repaired](disposable-etcd.md), so starting one lies on the path to step 0 and to
recovery from the loss of a lab. With all voters started at once, the first write took either about 1.2 s or about
2.3 s. Whole seconds suggested a timeout.

A new etcd opens its peer port, then asks each of the others whether it has been a member before, and serves only after
that. A voter that has not started refuses at once. One that is itself asking accepts the connection and says nothing,
until the asker gives up after a second, which no flag changes.

## The remedy

They ask in the order of their URLs, and stop at the first answer. So the voter with the lowest URL starts alone, is
refused by all, and answers everybody. From `sit` to the end of four writes and three reads, eight runs each, with TLS on
a shared 32-core AMD EPYC virtual machine:

| Voters | All at once: median (range) | With a head start |
|---|---|---|
| 3 | 1.30 s (1.19 to 2.49) | 0.53 s (0.49 to 0.86) |
| 5 | 4.11 s (0.80 to 4.79) | 1.15 s (1.11 to 1.23) |

If the first voter is late or dead, the others wait as they did before, and no longer. We did not find out why five
voters take 0.6 s more than three.

## The other settings

- **No fsync.** A voter never restarts from its folder, and a step is shown only once a majority of the servers has it in
  their own journals, so syncing etcd would protect nothing.
- **Heartbeats every 50 ms and elections after 400 ms,** ten round trips between distant labs. An idle voter takes 3% of
  a core, 30 MB of memory, and 123 MB of disk that it reserves for its log.
- **A Unix socket for clients,** so there is no port to guard. etcd takes only `host:port` even for that, so it is made in
  etcd's working folder, and reached through `/proc/self/fd` to get round the 108 bytes that such a path may have.
- **A count of writes beside the epoch** in the fence. A write that timed out may still arrive, and with the epoch alone it
  could replace a later one from the same leader.
