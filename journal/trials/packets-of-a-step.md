# The packets of a step

**The problem.** On [80 one-core virtual machines](days-on-80-machines.md), a calm step of 2.1 s cost the mean server 0.59 s in its compute thread, 0.13 s in its network thread and loop,
and 0.39 s outside the process, mostly in the machine's tunnel. A server that owned nothing still paid 0.15 s. The logs could not tell the price of a byte from that of a packet:
they fit both 9 ms a megabyte, and 0.3 ms a packet.

## What went

| Packets | Before | Now |
|---|---|---|
| A link's keep-alives | One a second each way, on every link that was used in the last 10 s | One in 10 s, or when the peer asks. It asks once its probes have brought nothing for a second, so a dead link is dialled again as soon as before |
| Pings for an acknowledgement | After 1.35 s, which is less than a step. After 150 ms if one of the last three steps was late | Only if the kernel has not seen the bytes arrive, or after 4 s |
| Checks of a query that is being worked on | After 0.15, 0.3, 0.6 and 1.2 s | After 0.15 and 0.75 s |

The kernel's word says nothing about the peer's process, but that is watched by its neighbours in the relay tree. It does not cover a forwarded message, which is pinged for as before.
**Behind a proxy that acknowledges bytes and then loses them,** a broken link between two workers is now noticed up to 4 s later.

Each tick also asked the kernel three or four times for the state of each link. It now asks once, and only while bytes are on their way.

## Measured

On 80 such machines without researchers, we switched the first two rows on and off every four steps. **They gained 0.12 ± 0.05 s of a step of 2.10 s in one trial, and 0.03 ± 0.04 s in a second,** each of about 90 steps.
The mean server was busy for 0.041 and 0.027 s less, each ± 0.010. So a small message costs about 0.5 ms, with both its ends and its acknowledgement.

| What the mean server sent in a step of the first trial | Messages before | After | kB |
|---|---|---|---|
| Requests for cells, replies and borders | 85 | 85 | 4,830 |
| Records, and the messages that ask for them | About 15 | The same | 6,000 |
| Migrants, of which 5 batches are empty | 18 | 18 | 600 |
| Summaries | 17 | 17 | 270 |
| Offers and the rest of hedged walks, which were on in half of the steps | 16 | 17 | 240 |
| Forwarded for others | 31 | 30 | 100 |
| Pings and their answers | 66 | 40 | |
| Keep-alives | 37 | 1 | |

Three quarters of the remaining pings are those by which neighbours in the relay tree watch each other. The send windows hardly ever cut a frame short, though we had suspected them.

## What was tried for the cells

`force_bench --ic merger:n=80e6 --servers 80 --group-size 10` gave these means for a server. It sends 13,600 leaves of about 130 bytes, and 23,000 closed cells of about 45.
Eight replies hold nine tenths of the bytes. At the prices above the fourth row is the cheapest, by under 1% of a step, so we took it. It was not timed.

| | Messages | Cells, kB | Summaries received, kB |
|---|---|---|---|
| As it was | 79 | 3,250 | 173 |
| Summaries four times as fine | 65 | 3,200 | 256 |
| Sixteen times as fine | 60 | 3,150 | 357 |
| Finer ones where 4 servers are near, in place of 16 | 65 | 3,190 | 227 |
| Requests with no margin on the tolerance | 89 | 3,070 | 169 |
| With a margin of 0.35, in place of 0.6 | 127 | 3,550 | 157 |

A tighter code for the cells would save about a seventh of their bytes, or under 1% of a step, by our estimate. We did not build it.

## The drills of 80 simulated servers

These tests were at their limit of CPU time. We expected fewer packets to relieve them, but their steps are so short that they had few pings to lose. Their time goes to cache misses, spread over all layers.
Each change was timed once, beside the program without it and with the same history. Those builds were less optimised than a release.

| Change | CPU time |
|---|---|
| Small objects on huge pages (`tests/sim/allocator`) | 138 s in place of 210 for a whole drill. One drill still passed its limit on a crowded machine |
| Flat hash tables in the overlay and the simulated network, and ticks that read no streams | 16.7 s in place of 21.4 for two of its faults |

The C library's allocator on huge pages was no quicker than oneTBB's: 142 s against 146.
