# The parts of the day

With eb82e7a, the working day took 7.2 times the ideal step on 80 virtual machines, but only 2.2 times on one quiet machine.
So a local day could not show whether a change would help, and no day said where its time went.

## Dividing a day

`bench/day/parts.py` needs only the commits, so it also reads old programs' days. This is its result for the 119 steps of that day on 80 machines,
in multiples of an ideal step of 0.713 s. That value comes from the bare step rounded to 0.51 s.

| Part | Size | Steps |
|---|---|---|
| The slowest server of a calm step, beyond the mean one | 1.71 | 22 were calm |
| Between epochs | 1.41 | |
| The mean server, beyond the ideal | 1.04 | |
| The ideal step | 1.00 | |
| An epoch's first three steps | 0.99 | 44 |
| Large moves of the cuts | 0.59 | 19 |
| Indexing and compaction | 0.19 | 29 |
| Hops | 0.14 | |
| Steps without a forecast | 0.07 | 5 |
| The delay of commits; the day's edges | 0.02; −0.08 | |
| **All** | **7.07** | |

Epochs thus cost a third of that day, which is more than the slowest server did. The servers' logs were not kept, so epochs without a step count as time between epochs.

- **A step's length is its interval by the leader's clock.** The sum of its phases will not do: it was 13.4 s in a step of 8.7 s, and 5.2 s in one of 15.7 s.
- **The causes are read from the costs,** since no commit names them. In that record, calm steps had 3% of migrants and large moves 9 to 60%. Servers waited
  about 0.01 s for migrants without a forecast, and over 0.4 s with one. Calm steps wrote 6 to 10 bytes a particle, and others up to 84, with no clear line between them.
- **A step has one cause.** A move that begins with an epoch counts as a move. A cause whose steps were quicker than the calm ones has a negative part.

## Wandering speeds

An earlier fit to 80 virtual machines (1fb9f6d) gave the logarithm of a server's slowness three parts: 0.08 that is new in each step, 0.105 that lingers for two steps,
and 0.18 that lasts for about 25. We scaled them to the 50 healthy steps 14 to 63 of eb82e7a's record. The drawn speeds of 80 servers were given work by an average
of 16 steps, two steps late, much as that program's balancer does.

| | The slowest server over the mean | Its spread over the steps | The slowest is that of the step before |
|---|---|---|---|
| Recorded | 1.55 | 0.13 | 14% |
| The earlier fit | 1.63 | 0.20 | 29% |
| **0.9 of it** (chosen) | 1.55 | 0.17 | 29% |
| 0.8 of it | 1.48 | 0.14 | 29% |

So the slowest server repeats twice as often as in this record, and about as often as in that of 488c0e0, which had 26%.

The speed changes every 1.5 s, the length of those steps. It follows the clock and not the steps, so two programs meet the same speeds.
A throttle cannot make a core faster, so the median speed is 0.72, and 4% of the periods are cut off at full speed. The recorded machines' bare step was slower by about as much, 0.51 s against 0.36 s.
`--wander` does not imitate the CPU time that bytes cost on those machines.
