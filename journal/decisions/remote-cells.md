# Getting remote cells

Pulls that describe their targets beat pushed supersets: a fifth to a third fewer bytes, for the same time a step.

## The choices

**Pulls from the last step's needs** were the plan. But the k-d cells inside a bucket change from step to step, since a
median moves or an axis flips, so there is nothing stable to ask for. Asking for whole buckets would fetch more particles
than a server owns.

**Pulls level by level** need no forecast. With 32 servers they took five to seven round trips, and 2.9 MB against 2.1.

**Pulls by forecast** were built first. A request names the top cells that will be opened, and carries a box and a guessed
tolerance for each nearby bucket. The owner applies the walk's own test to those, and sends the subtrees. It needs no memory
of earlier steps, so the first step after a takeover is as fast as any.

**Pushes** (commit 991c95c, and last in c4fc492) use the same test on the peers' summaries, which every server has without
asking. That saves half a round trip, but the boxes are coarser, and a server cannot know whether a push will come.

## Measured

`bench/force_bench.cpp` on a merger, on a shared 32-core AMD EPYC virtual machine, with a modelled network that costs 7 ms
of CPU a MB. The machine was busy, so compare bytes and waiting, which is the mean time to finish less the mean time busy.

| Servers | Round trip | Way | Bytes a server | Letters | Peers | Waiting (ms) |
|---|---|---|---|---|---|---|
| 8 of 2M | 0.5 ms | Pull | 3.9 MB | 27 | 7 | 10 |
| | | Push | 5.6 MB | 27 | 7 | 17 |
| | 40 ms | Pull | 3.9 MB | 26 | 7 | 99 |
| | | Push | 5.6 MB | 30 | 7 | 110 |
| 27 of 1M | 0.5 ms | Pull | 2.9 MB | 48 | 25 | 15, 20 |
| | | Push | 3.5 MB | 57 | 22 | 28, 38 |
| | 40 ms | Pull | 2.9 MB | 48 | 25 | 107, 119 |
| | | Push | 3.5 MB | 57, 69 | 22 | 253, 269 |

Both fetch what they miss in follow-ups. Our push holds those back until a peer's push has come or the work has run out,
which is where it loses at 40 ms. Asking sooner would send many cells twice.

## What went wrong

- The first forecast guessed the tolerance by an older formula than the walk's, and a server sent 109 letters to 7 peers.
  On 64 real machines the wait for remote cells doubled. The two now share their constants, and it is 24 to 27.
- A generous forecast is not safe either. Halving the tolerance of the top lanes raised the most peers at 600 servers from
  101 to 360, with requests for cells that were never opened.
- Testing one target at a time took 40 ms a step, and a peer waited for it. Sixteen at a time take 11 to 15.

An opened cell travels as its radius alone, and a leaf as its particles, since the receiver can compute their moments to
the bit. That takes far less CPU than the bytes would.

## On real machines

Eight one-core virtual machines with 2M particles each, the two ways in turn, twice. Median step in seconds.

| Round trip | Pull | Push |
|---|---|---|
| About 1 ms | 0.680, 0.641 | 0.659, 0.668 |
| 40 ms on every link | 0.789, 0.768 | 0.772, 0.838 |
| Bytes a particle-step | 2.1 | 3.0 |

Push waits 25 ms less for remote mass at 40 ms, and spends as much more on working out what to send. So the times are
level, and pull stays for its fewer bytes.

## Later: fewer round trips

With many cores the walk is shorter than two round trips between labs, so the follow-ups show. `force_bench` with a very long
round trip counts them. For 12 servers of 2M particles, a walk waited for 2.8 round trips on average, and for 5 at worst.

| Tried | Round trips, mean and worst | Bytes a server |
|---|---|---|
| As it is | 2.8, 5 | 4.05 MB |
| Requests ask for what 0.4 times the predicted tolerance would open | 2.1, 3 | 4.65 MB |
| Buckets at the edge of the domain are walked first | 2.8, 5 | 4.05 MB |

With 32 servers of 1M, a lower tolerance left the worst at 4. Follow-ups of twice the depth changed nothing, since each level of
the walk finds misses of its own. The extra bytes would cost a one-core server about 1% of its step. The machine was too busy to
show a gain in time from either change, so we kept neither, and they were never committed. The lower tolerance is worth trying on
real servers with many cores.
