# An ordinary network

Every figure up to release 0.7 was taken with packets of 60,000 bytes and BBR. A connection's first window is then 600 kB, where a lab's is 14 kB, and a lost packet does not shrink it.
With packets of 1,500 bytes and Reno, a healthy pool of 16 servers made 1,530 to 1,710 steps an hour in place of 2,520 to 2,790, and stood still for 7 s at a time.
So the local working day now plays such a network, with 1 Gbit/s each way for each lab.

## How it is played

Each lab is a network namespace with a TUN device, and `bench/forwarder` carries the packets between them. Not every kernel has netem, so the forwarder adds the delays, the losses and the limits itself.
The first forwarder was written in Python, and held a fifth of the small packets over 2 ms too long. The one in C++ takes whole runs of segments from the kernel. On the day below it took 1.4 cores, and held 0.9% of the packets over 2 ms too long.
Reno stands in for CUBIC, the usual default, which the test machines do not allow in a namespace. Both start slowly again after a pause, and both back off at a loss.

## The baseline

Release 0.7 (a412eb5d) and an early build of 0.8 without any speed work (942c03a7) took turns on a quiet 32-core AMD EPYC virtual machine with AVX2, with the seeds 80101 to 80103:

    bench/working_day.py local --program PROGRAM --servers 24 --particles 1000000 --wander --seconds 150 --seed SEED --evolve-seconds 15

| | a412eb5d | 942c03a7 |
|---|---|---|
| Steps an hour | **1,200, 1,056, 1,176** | 1,224, 1,008, 1,104 |
| Longest gap between commits | 6.0, 9.6, 9.6 s | Longer in all three, for no known cause |
| Wide queries, 99th percentile | 16, 14, 8 s | 22, 25, 13 s |

## Where a step's 3 s go

These are single runs of df3b5508 with the lines of `--trace` added, on such a machine. The days had the seed 80101, and the one with large packets lasted 100 s.
The healthy pools had `--servers 16 --no-faults --no-speeds --no-researchers --seconds 30 --seed 71401`. The machine's own speed varied: the bare step was 0.99 s before the first day, and 0.86 s before the second.

The mean server's time says little about causes, since it mostly waits for whoever was late in the step before:

| Seconds of the mean server | The day | With large packets and BBR |
|---|---|---|
| Computing | 1.49 | 1.28 |
| Waiting for migrants | 0.76 | 0.41 |
| Waiting for the top | 0.18 | 0.12 |
| Waiting for cells | 0.31 | 0.10 |
| Waiting for the plan, or for a slice | 0.07 | 0.04 |
| Large moves | 0 | 0 |
| Faults | 0.20 | 0.09 |
| The rest | 0.05 | 0.01 |
| **The step** | **3.06** | **2.04** |

So `bench/day/critical_path.py` follows the chain of jobs and messages that the last server of each step has waited for:

| Seconds of the chain | The day | With large packets and BBR | 16 healthy | With large packets and BBR | 16 healthy, and windows kept while idle |
|---|---|---|---|---|---|
| Computing | 1.67 | 1.70 | 0.53 | 0.74 | 0.56 |
| Cells in transit | 0.45 | 0.03 | 0.45 | 0.04 | 0.34 |
| Migrants in transit | 0.12 | 0.01 | 0.12 | 0.01 | 0.06 |
| Other messages, answering and waking up | 0.15 | 0.07 | 0.09 | 0.05 | 0.08 |
| The plan, or a slice to take over | 0.49 | 0.13 | 0 | 0 | 0.03 |
| Faults | 0.16 | 0.09 | | | |
| **The step** | **3.06** | **2.04** | **1.20** | **0.81** | **1.07** |

- **The network costs a third of the step.** A reply of cells has 400 kB, and takes 113 ms at the median and 555 ms at the 99th percentile, where large packets take 20 and 70 ms. A step waits for the slowest of 250 such replies.
- **Windows that shrink while idle are the smaller part.** With `--tcp slow_start_after_idle=0`, which needs root, the healthy pool won back only a third of its loss. The rest is most likely the window that Reno keeps after a loss.
- **A sixth of the day's step goes to servers that cannot begin,** although the mean server waits only 0.07 s for that. A second pair of days (seed 80102, 100 s) followed the chain further.
  The plan was never late, and the disk neither. A server that takes over a slice waits for its last record: 0.24 s of a step on the ordinary network, and 0.01 s with large packets. The rest is the computing of the slice's late owner.
- Large moves were expected to matter most. With a million particles a server they did not: the longest transit of migrants took 1.2 s.

## The slowest server

With large packets and the seed 80102, the chain computed for 2.2 s of a step, where the mean server was busy for 1.3 s. Without researchers and faults those were 1.7 and 1.15 s.
Servers of full speed made up 0.85 of that chain's computing, although they are only half of the pool. They were busy for 1.0 to 1.5 s a step, and three of the four at a speed of 0.4 for under 0.9 s.

## What followed

By the chains above, cells, migrants and slices in transit cost the day 0.7 s of a step more than with large packets. That bounds the gain of any transport at about 1.3 times the steps. [Stripes](../decisions/stripes.md) won most of that.

## One short pair without takes and leases

d5bd3d55 and then a412eb5d played a local day of only 55 s (24 servers, a million particles each, `--wander`, seed 80211, `--warm-up-steps 10`). Neither digests nor answers were checked.
They made 1,309 and 1,178 steps an hour, with bare steps of 0.76 and 0.81 s and longest gaps of 4.4 and 8.5 s. That is 20 steps against 18, so it shows neither a gain nor [the loss on 80 machines](days-on-80-machines.md).
An earlier run of a412eb5d was ended by our own time limit while it waited for its last queries, and gave no figure.
