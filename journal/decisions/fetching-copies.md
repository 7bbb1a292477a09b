# The receiver fetches its copies

## The problem

A holder used to send a copy as one datagram with no acknowledgement, paced only by its own CPU. Every inventory ordered again each copy
that was not yet on its receiver's disk. When a receiver was slower than its senders, the queues filled with duplicates.

An independent review found this with four servers, 31 kept steps of 200,000 particles, and one server killed. Repair moved 104 MB in 7 s with no
limit. At 50 Mbit/s it moved 608 MB in 36 s. At 20 Mbit/s it moved 971 MB in 192 s in one try, was unfinished after 240 s in another, and
changed the leader in both. A failing seed of the simulator had the same cause: it sent 38,689 copies, of which 2,173 were distinct.

## The options

Only the last was built. The others were rejected by reasoning, so they have no figures.

| Option | Why it was not chosen |
|---|---|
| The leader remembers its orders, and repeats them only after a time | No time suits both a lost packet and a slow link, and a new leader remembers nothing |
| The sender waits for an acknowledgement of each slice | It ends the duplicates. But sixteen senders still put sixteen slices on one link at once, and the receiver must take what it did not ask for |
| The receiver fetches whole slices | A connection holds up to 1 MiB of unsent bytes ahead of any heartbeat. That is 0.4 s at 20 Mbit/s, and more when connections share a link |
| **The receiver fetches pieces, and sizes them by their delay** | |

The leader now gives its orders to the server that lacks a slice. That server ignores an order for a slice that it holds or is fetching, so
repeated orders cost nothing. It fetches three slices at once, with one request open for each. A piece starts at 8 KiB and may double up to
1 MiB. It shrinks when its round trip is more than 80 ms longer than the quickest from that source. The idea is that of LEDBAT (RFC 6817): a transfer in the
background keeps the queue short, and so gives way to other traffic. The source says how long it took to read the slice, so that a slow disk is not taken for a slow link.

A source still packs at most 10 MB a second for each compute thread, which keeps repair to a small share of its CPU.

## What was measured

`bench/repair.py` repeats the review's case with `tbf` queues. Each figure is one try, on a machine that was busy with other work. The amount that is
missing differs from try to try. It is the pool's own estimate at 41 bytes a particle, and these slices take about 32, so a ratio of 0.8 means that each copy was sent once.

| Each server can receive | Pushed: seconds | MB sent / missing | Leader changed | Fetched: seconds | MB sent / missing | Leader changed |
|---|---|---|---|---|---|---|
| No limit | 6.1 | 139 / 168 | No | 5.5 | 116 / 148 | No |
| 50 Mbit/s | 60 | 647 / 131 | No | 7.7 | 116 / 147 | No |
| 20 Mbit/s | Unfinished after 240 | 1,762 / 148 | Yes | 18.0 | 94 / 116 | No |

Three links of 20 Mbit/s need at least 12.5 s for 94 MB, and the receivers do not get equal shares.

With `--beside merger:n=2e4`, another run advances on the same links of 20 Mbit/s. With pushed copies it made 43 steps in 90 s, with a gap of 5.7 s and a change of leader,
and repair did not finish. With fetched copies it made 57 steps in 23.5 s, and in a second try 80 in 28.7 s, with gaps of at most 1.3 s. After the repair it made 8.7 steps a second.
So a run whose steps are this short, on links this slow, keeps about a third of its pace during repair.

## What went wrong on the way

The first version of the benchmark sorted packets by their destination address. On loopback that limits only one direction of each connection, which showed
as a repair that sent a third of what was missing. It now follows connections.

The simulator's check that no copy arrives twice failed on one seed in 600 at first. The forwarder of a slow route had just been removed, so a call's
check overtook its response, and the piece was sent again by the new route. That is how calls are meant to work, and the check now counts a call's response by one route only.
