# Reaching full size

The first run on 600 machines made 379 steps an hour, and the second 3,216. Every cause was found or mended on far fewer machines.

## The problem

At b1c2dc7, 600 one-core machines ran 27 steps of 1.2 billion particles. The median step was 4.5 s, the slowest 16.3 s, and one gap
62 s, with no fault injected. The mean server computed for 0.64 s and waited 4.9 s. The busiest had 310 peers. On 64 machines the same
code had taken little over a second.

## What it took

| Cause | Seen on | Remedy |
|---|---|---|
| Steps waited for first contacts, and links failed beyond about 260 peers | 260 and 600 | [Rows and doors](../decisions/routes.md) |
| The balancer shattered domains, which made ever more peers | 600, and a model | [Seats that move whole](../decisions/balancing-large-pools.md) |
| Roll calls went over cold links | 268, and the drill | [Warm links only](../decisions/recovering-a-large-pool.md) |
| A large move stalled the pool for 5 to 9 s | 80 | [Strides](../decisions/balancing-large-pools.md#strides) |
| Detours never ended, and carried up to a third of all bytes | 80 | [Direct pings](../decisions/routes.md#detours-that-never-ended) |
| Servers that slowed together were found one epoch at a time | 268 and 80 | [Speeds at the roll call](../decisions/stragglers.md) |
| A lab's cut arrives machine by machine | The drill | [The whole lab is left out](../decisions/fading-labs.md) |

| Machines | Commit | Median step | Slowest over the median | Most peers |
|---|---|---|---|---|
| 600 | b1c2dc7 | 4.5 s | 3.6 | 310 |
| 268 | c336d79 | 1.04 s | 2.6, after the first leap | 52 |
| 600 | 9dc8de1 | 1.09 s | 1.8, from step 1 | 57 |

[Performance](../../bench/records/earlier/speed.md#the-full-size-run) has the rest of the second run.

## What the second run showed

- **The leader's share for queries was too small.** See [cheap queries](../decisions/cheap-queries.md#the-leaders-share).
- **600 requests for the status at one moment silenced the leader.** Our own script made them.
- **Waiting is now three fifths of a step.** A step has two barriers, and each waits for the slowest of 600 machines. We did not try to
  remove one. It would need the tree of the next step to be built before the last migrants have come.

## Wrong guesses

- That 64 machines could stand in for 600. They keep no routes, so they run other code. 80 machines do, and a rehearsal on them, at a
  tenth of the cost, found three of the seven causes.
- That a pool of 600 is had by asking for it. Two requests ran out of time. Adding 160 to 200 machines at a time worked, and the first ones
  timed TLS while they waited.
