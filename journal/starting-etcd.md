# Starting etcd

One member founds a cluster alone in 0.3 s, and each further voter joins as a learner in about half a second.

Founding lies on the path to step 0, and to recovery from the loss of etcd's quorum.

## Before: all voters at once

A new etcd opens its peer port, asks each of the others whether it has been a member before, and serves only after that.
Started together, they waited a second for each other in turn. Giving the voter with the lowest URL a head start of 250 ms
avoided that. These are the times to the end of four writes and three reads, in eight runs each:

| Voters | All at once: median (range) | With a head start |
|---|---|---|
| 3 | 1.30 s (1.19 to 2.49) | 0.53 s (0.49 to 0.86) |
| 5 | 4.11 s (0.80 to 4.79) | 1.15 s (1.11 to 1.23) |

That still needed a majority of the chosen voters to start, and a second port for the next cluster.

## Now: one founder, then learners

The founder waits for nobody, so the head start and the second port are gone. These are from `etcd_bench changes 20 20`, with
TLS and a round trip of 20 ms, on four cores of a busy 32-core AMD EPYC virtual machine.

| | Median | Range | Tries |
|---|---|---|---|
| From `found` to the first swap | 0.27 s | 0.11 to 0.45 | 20 |
| From `add_learner` to a successful `promote` | 0.43 s | 0.27 to 0.70 | 80 |
| The same beside a silent member | 0.57 s | 0.37 to 0.75 | 20 |
| The same when the learner needs a snapshot, as it does after 200 writes | 0.71 s | 0.48 to 0.96 | 20 |
| Then that voter's first read | 0.14 s | 0.05 to 0.24 | 20 |
| Removing a silent member | 0.10 s | 0.05 to 0.11 | 20 |
| A read and a swap after etcd's leader hangs | 0.61 s | 0.52 to 0.80 | 20 |

The founder's time varies because even a lone member waits a random part of the election timeout.

Three things would have made joining take seconds.

- **etcd's check of changes.** It refuses a change for some seconds after the last one, and replacing a voter took 3.3 s in an
  earlier trial. The pool's leader knows who is alive, so `--strict-reconfig-check` is off.
- **Silent members.** A joining etcd asks the members one after another, and dies if the first list that it gets is out of date.
  So the server first asks all of them at once, and lets etcd call only one that knows of the new member. The same answer
  shows whether that member has run before, so none can be taken twice.
- **A lost announcement.** A member serves its clients only after it has applied a log entry with its own name. After a
  snapshot its first read took 5.5 s at the median, which fits an entry that came inside the snapshot and a wait of 5.8 s for it.
  etcd 3.4 serves the same calls on its peer socket from the start, so the server uses that one meanwhile. A test fails if a
  later etcd stops doing so.

## The other settings

- **No fsync.** A member never restarts from its folder, and a change is shown only once a majority of the servers has it in
  their own logs, so syncing etcd would protect nothing.
- **Heartbeats every 50 ms and elections after 400 ms,** ten round trips between distant labs. An idle voter takes 3% of
  a core, 30 MB of memory, and 128 MB of disk that it reserves for its log.
- **Unix sockets,** so there is [no port of etcd's to guard](talking-to-etcd.md). etcd takes only `host:port` even for those, so they
  are made in its working folder, and reached through `/proc/self/fd` because such a path may have only 107 bytes.
