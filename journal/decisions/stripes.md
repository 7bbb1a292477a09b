# Stripes

On [an ordinary network](../trials/an-ordinary-network.md), a healthy pool made two thirds of the steps that it made with large packets and BBR. A step sends a few hundred kB to each peer and then pauses.
Linux restarts a paused connection at ten packets, and Reno stops doubling its window at half of where it last lost one. At a loss of 0.01%, the worst of a step's 240 connections has a small window, and the step waits for that one.

## The options

| Option | Verdict |
|---|---|
| Keep windows through a pause (`slow_start_after_idle=0`) | It needs root, and won back a third of the loss |
| Keep them with small packets | Linux also halves a window that is in use but not filled |
| Ask for BBR | Most kernels have not loaded it, and then a server without root may not ask |
| UDP with our own congestion control, or QUIC | Not tried. It would save one more round trip, but labs have opened only a TCP port, so TCP would have to stay beside it |
| **Further TCP connections to the same port** | Built. [The guide](../../docs/internals/network.md#stripes) describes it |

## What they gain

These are single runs on a quiet 32-core AMD EPYC virtual machine, whose own speed varied by a tenth. The healthy pool is that of [the earlier entry](../trials/an-ordinary-network.md#where-a-steps-3-s-go), with `--trace`.
49f3b585 and 42166ea6 are trial builds, in which the environment sets the constants. The second has the shared window and the smaller cells of physics version 12.

| 16 healthy servers | Bare step | Steps an hour | Longest gap | In transit, along the chain |
|---|---|---|---|---|
| 49f3b585, no stripes | 0.70 s | 2,880 | 2.7 s | 0.70 s |
| 49f3b585, up to 8 for a link | 0.71 s | 4,320 | 1.1 s | 0.16 s |
| 49f3b585, up to 16 | 0.68 s | 3,960 | 1.2 s | 0.15 s |
| 49f3b585, up to 32, and 600 for a server | 0.68 s | 4,200 | 1.3 s | 0.18 s |
| 49f3b585, large packets and BBR | 0.71 s | 4,440 | 1.1 s | 0.06 s |
| 42166ea6, up to 16 | 0.70 s | 4,440 | 1.6 s | 0.14 s |
| 42166ea6, with a shared window that never shrinks | 0.64 s | 4,560 | 1.5 s | 0.13 s |
| 42166ea6, up to 10 | 0.76 s | 3,840 | 1.7 s | 0.17 s |
| 42166ea6, large packets and BBR | 0.78 s | 4,200 | 1.2 s | 0.07 s |

The steps an hour are too noisy to tell the limits apart. The chain is steadier: the ordinary network now costs a step of 0.8 s about 0.08 s, where it cost 0.64 s. **That is 0.9 of the steps with large packets, and the target was 0.95.**

On the day of 24 servers (seed 80101, 100 s), the chain spent 0.17 s of a step of 2.56 s in transit. Cells took 0.08 s in place of 0.45 s, and a slice to take over 0.03 s in place of 0.24 s. The longest transit took 0.3 s. The rest of that step is computing and faults.

`bench/bursts.py` plays the transport alone. Eight servers each send 400 kB to every other one once a second, and half a second later 2 MB and a probe to two of them. Another user uploads from the first lab.

| Milliseconds, at 1 Gbit/s (42166ea6) | No stripes | Stripes | At a loss of 0.03%: none | Stripes | At 0.1%: none | Stripes |
|---|---|---|---|---|---|---|
| Cells, median | 157 | 50 | 238 | 50 | 343 | 167 |
| A step's slowest cells | 469 | 85 | 572 | 98 | 773 | 789 |
| Records, median | 430 | 87 | 540 | 88 | 926 | 949 |
| A probe behind a record, median | 165 | 17 | 135 | 16 | 116 | 109 |
| CPU of a server's step | 37 | 41 | 42 | 51 | 48 | 65 |

The gain lasts. In 2,000 steps of four servers (935e884e), a step's slowest cells took 57, 55 and 54 ms in the three thirds.
With BBR, or within a lab, no stripe is opened, and a link sends the same bytes as before.

## Three pairs of whole days

Release 0.7 (a412eb5d) and 3ad87361 took turns on such a machine, with the day's scripts and forwarder of the second. It has stripes, and also all other speed work of release 0.8 up to then.

    bench/working_day.py local --program PROGRAM --servers 24 --particles 1000000 --wander --seconds 150 --seed SEED --evolve-seconds 15

| Seeds 80701, 80702 and 80703 | a412eb5d | 3ad87361 |
|---|---|---|
| **Steps an hour** | **1,080, 1,008, 1,104** | **1,440, 1,560, 1,536** |
| The program's own bare step, s | 0.85, 0.71, 0.72 | 0.83, 0.58, 0.66 |
| Longest gap, s | 8.1, 7.5, 11.4 | 6.1, 8.0, 6.6 |
| The mean server's computing, s | 1.67, 1.59, 1.43 | 1.41, 1.36, 1.29 |
| Its wait for migrants, s | 0.85, 0.99, 0.82 | 0.77, 0.65, 0.60 |
| Its wait for the top, s | 0.21, 0.23, 0.13 | 0.12, 0.09, 0.07 |
| Its wait for cells, s | 0.31, 0.32, 0.35 | 0.06, 0.06, 0.06 |
| Bytes sent a particle and step | 14.2, 15.1, 13.5 | 9.6, 9.7, 9.2 |
| Small queries, 99th percentile, s | 3.6, 4.0, 2.1 | 1.7, 2.1, 2.2 |
| Wide queries, 99th percentile, s | 18.6, 18.4, 8.5 | 8.5, 10.8, 5.4 |
| Queries never answered, of about 2,700 | 3, 8, 5 | 0, 4, 1 |
| Packets dropped by queues | 0.04, 0.06, 0.05% | 0.10, 0.12, 0.11% |
| The forwarder's lateness, 99th percentile, ms | 2.2, 0.9, 0.9 | 1.6, 1.9, 6.7 |

In all six, every commit's count and identity sum were right, the first 14 to 21 digests equalled those of `evolve`, and over 50 answers agreed with exports. The host was busy during the last run, as its forwarder's lateness shows.
**The ratios are 1.33, 1.55 and 1.39, and the target of 2.0 is missed.** It needs a step of about 1.7 s. The mean server still computes for 1.35 s, and waits 0.7 s for migrants, which by the chain above is a wait for late servers and not for the network.

## Congested uplinks

The first version (31c93cfe) closed a stripe at its first loss and opened one a second for each link. We had guessed that this would leave a congested path with hardly any, and be fair. It did leave only eight, and was still far worse than no stripes.
Each new connection begins with a slow start that overflows the queue, and a stripe that waited for a timeout held the link's whole send window.

    bench/bursts.py --steps 70 --warm-up-steps 30 --rival --lab-mbit-s 100 --cells-kb 300 --record-kb 1000

| Design, on a busy machine | The other user, Mbit/s | Dropped by queues | A step's slowest cells | The same at 300 Mbit/s, with the default sizes |
|---|---|---|---|---|
| No stripes | 28 | 0.23% | 0.62 s | 41, 0.17%, 0.54 s |
| The first version | 8 | 7.0% | 2.12 s | |
| Each link earns its stripes, and the send window does not wait for a stalled one | 14 | 2.0% | 1.01 s | 26, 3.0%, 0.68 s |
| A shared window that pays a price for each loss, up to a limit for one overflow | 19 | 0.74% | 0.77 s | 25, 0.64%, 0.46 s |
| A shared window that grows only once all losses are paid for | 29 | 0.32% | 0.58 s | 42, 0.24%, 0.54 s |
| The same with a fading memory of losses (aafd8cbd) | 27 | 0.49% | 0.66 s | 37, 0.45%, 0.46 s |
| **The same with a limit on the debt that doubles at each relapse** | 26 | 0.43% | 0.63 s | 37, 0.29%, 0.53 s |

The drops include those of the first steps, in which the window is still open. At 500 Mbit/s the last design gave the other user 45 Mbit/s in place of 43, and the slowest cells took 0.16 s in place of 0.48 s. At 1 Gbit/s, 42166ea6 gave it 45 in place of 54.

The plain debt was the fairest, but the start of a run overflows the queues once. Half of the healthy pool's servers then kept a window of 0.3 to 0.7 MB for 60 steps, and on the day cells took 0.16 s of the chain in place of 0.05 s.
Counting stalls against a path was also wrong. One late acknowledgement on all stripes at once took all of them from a link.

## What stands in the way

- **The second round trip.** Sixteen first windows hold 230 kB, and the replies that a step waits for have 0.4 to 2 MB. That costs one or two round trips of 30 ms. Twice the stripes gained nothing, and made queues drop 0.39% of the packets in place of 0.06%.
- **The uplink.** Two servers of a lab send 13 MB a step, most of it at one moment, which takes 0.1 s at 1 Gbit/s. The network of large packets has no such limit. With it, the median reply among 16 servers of `bursts.py` took 43 ms in place of 29 ms, even with BBR.
- **Paths that lose 0.1% by chance** get few stripes, since that cannot be told from congestion.
- **Large cutouts** still reach a client over one connection with Reno. A server does not ask for BBR, since few kernels would allow it. An owner who makes it the machine's default [cuts their time by two fifths](queries-that-starved.md), and needs no stripes.
- The healthy pool was not timed again with the final limit on the debt, and the memory of the stripes was not measured.
- No pool of more than 24 servers has used stripes. With 128 peers, the 256 of a server give its 24 busiest links seven or eight each.
