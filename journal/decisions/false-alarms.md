# False alarms

## The problem

On 80 one-core virtual machines, five epochs ended within 10 s of a submission because a server "heard nothing" from one that
ran at a tenth of full speed. A healthy lab was left out, and the first three steps took 25, 11 and 9 s, since the slow
servers had full shares. On 600 machines the same happened when half the pool slowed down. The simulator showed none of it.

## Why a slow server fell silent

Of the 31 times that a server stood still for over 0.5 s in that run, 25 were at the start, when four slow servers generated particles.
We repeated that on one machine: four servers, one of them alone on a core and held to a tenth by `bench/throttle.py`, and traced the
scheduler. The loop was not busy. It had about a millisecond of CPU time a second, and was runnable nearly all the time.

- Linux's scheduler (EEVDF) often ran the compute thread first, despite its lower priority. That used up the 2 ms for which the process
  ran. A page fault on new memory kept it in the kernel for up to 35 ms.
- When the loop did run, its first packet woke the network's thread, which preempted it. The compute thread came next, so each packet cost a period of 20 ms or more.
- The loop also waited for the one malloc arena, but seldom for longer than a period or two. TLS runs on the network's thread, and played no part.

| Runs of 14 s | Runs | False alarms | The longest stall of each run |
|---|---|---|---|
| As it was | 4 | 5 | 1.9, 2.1, 5.7 and 6.0 s |
| One wake-up for each batch of packets, both ways | 4 | 5 | 0.8, 2.0, 2.2 and 5.6 s |
| Time slices of 0.1 ms for the loop and the network's thread | 4 | 1 | Under 0.5 s twice, 1.0 and 1.3 s |
| **Both** | 8 | 0 | 0.8 s at most |

In these trials the time slices were set from outside. Three more runs of the finished program had no stall of over 0.5 s.
Niceness 19 for the compute thread made no difference in one smaller trial. The time slices need Linux 6.12. We had no older kernel to try.

We did not build a timeout for each peer. It would notice a hung server later whenever that server had been slow, and with the changes
below the simulator raised no alarm about a silence, even with the old stalls.

## A simulator that shows it

With few particles, the real force calculation has every server write to all others, and with enough of them a step of 270 servers
takes seconds to simulate. So `driftwell_day` links a model in its place, and the balancer counts each particle 7,812 times
([the guide](../../tests/sim/README.md#the-working-day)). It takes about 2 s for each simulated second of 270 servers.

On the code before these changes, and with the old stalls, it showed commits 1.3 to 1.5 s behind their steps, steps computed twice, first
steps of twice the usual length, and cascades that left healthy labs out. That code already adopted finished steps. We did not run it on an earlier one.

## What changed

- **Every server measures its share of a core** when it starts, and again before a run's first step. The first plan goes by that. Voters are chosen among
  those with a whole core, and a leader without one names a successor during a prepare round.
- **A server keeps its targets from one epoch to the next.** Without them it got every other server's summaries unpruned, in the epoch's first two steps.
- **A process that exits is not held against its lab.** Small delays that other servers of the lab had had were enough to leave all of it out.
- **A server that a probe finds slower forgets its old pace.** Servers at half speed had called themselves overdue just after the slowdown, in two seeds of four.
- **A one-core server that is overdue probes its core before it says so.** Otherwise a burst of queries and messages could end an epoch.

| Simulated with the old stalls, one seed each | Before | After |
|---|---|---|
| 60 servers, slow from the start: epochs that no fault caused in 30 s | 5 | 0 |
| 270 servers, likewise | 10, and no step was committed | 0, and 16 steps |
| 270 servers: steps in the 35 s after half of them slow down | 10 | 19. Three other seeds made 11, 13 and 20 |
| 270 servers: the first step after a kill | 3.8 s | 2.0 s |

The last two rows also gained from quicker reports of stragglers, which were made at the same time. We have no figure for each change alone.

## What is left

The slowdown still costs one epoch, on purpose, since a twentieth of the servers falls to a tenth of its speed. The balancer then takes
about eight steps to settle. In two seeds of four, single steps of 3 s or more kept coming afterwards. In the one that we traced, the
pool gained an owner in such a step, and waited for a server that spent over a second on taking slices over. We did not find out why the balancer did that.

In the worse of those two seeds, the day then had one more epoch that no fault caused, in which a server was relieved for its delays.
And a paused server still took its healthy lab with it.

An epoch's first step is still about 1 s longer than the others, and the second is not. All servers wait for the slowest backup to rebuild a slice that it takes
over, which took 0.85 s in the simulator and 0.4 to 0.7 s on real machines. Only rebuilding it earlier would remove that. The step
without a forecast adds two hops. We did not measure new links apart from these.

## A fault that only real machines showed

The first trial on 80 real machines with a slow founder never formed its pool. The founder handed the lead to a fast server that had only just asked to join. That server knew no
members, so it could not win, and the founder was elected again 7 s later. A successor must now be enrolled, and a leader without a run does not step down for being slow.

## Two kinds that remained

[Later days on 80 machines](../trials/days-on-80-machines.md) still had up to eight epochs without a fault, of two kinds.

**At the start of a run,** each of five starts had at least one. In the last, there were five, and only one of the accused had stood still. All servers were sending and receiving 130 MB at once, through tunnels that use the same core, and a sound peer went unheard for up to 3.4 s or more.
Each new epoch generated and sent the particles again. The flood also spoilt the CPU probes, so four of five such epochs changed the leader.
Now silence is excused for as long as those bytes take at 12 MB/s, which is 11 s for two million particles, and ever less over the first 20 steps.
We did not raise the suspicion timeout itself, since elections count in it and it shrinks only slowly.

**Later,** servers with a tenth of a core stood still for 1.3 to 1.8 s while they answered queries. They owned no slices, so no step was waiting for them, and yet each ended an epoch. At 600 servers there are 30 of them.
So we built a timeout for each peer after all. If steps are long, a link of which one end owns nothing gets more time.
That was at first up to two more timeouts. But such a server still forwards packets, and when one hung, a sound server whose acknowledgements it lost was blamed first. That made a day's longest gap, of 9.1 s. So it is now three quarters of a timeout.
Two more timeouts remain for every link of a large pool that has no run yet, where one such server was suspected while it joined. Rests are short there too, since a second strike would keep one of 600 servers out for three minutes.
