# Slots and leases in place of a forecast

## The problem

The leader used to predict, from a run's pace, what the disks would hold in 45 s and in an hour, and granted readers the rest. The forecast had its own corrections, such as a tolerance of three.
On 80 machines, visitors lost their steps in the day's seventh minute. At the end of that day the median disk was only 53% full and the fullest 70%, so the rule had ended the visits, and not the disks.
Every query that then waited for a replay sent the leader a command each second, up to 1,245 in a minute, and each of those sent the whole configuration to all servers.

## The design

| What | Its room |
|---|---|
| Clients' pins | Fixed by the runs and the sizes of the disks. A run's coming kept steps count in full, however slowly they come |
| Recent steps | The same. The steps that were in fact made in the last 45 s are counted against it |
| `latest` | Up to eight fixed slots |
| Visitors | What the disks report as free: up to 70% on average, and up to two steps below 85% on the fullest |

At first the recent steps got all that the kept steps left of 85%. But a fast run takes both within its first 45 s, and `test_replayed_steps_get_only_the_room_for_pins` failed.
They now get what is left of 70%. On four disks of 70 MB, that lowered the peak from 84% to 68%, in one trial each. The second trial had a slower build, and made 1,418 steps against 1,739.

A brief pin is a lease, and is never taken back. Within eight slots of the limit, the oldest leases are no longer renewed, and their steps are only owed. An expired lease still keeps its step until the room is needed.

A request for an owed step changes the list of runs only if a replay begins, and its promise is renewed at most every 5 s. Renewals of brief pins wait for the next commit, and share one append.

A visited step is repaired only after it has lacked a copy for three minutes, unless all members are present or one is leaving. The day's servers are away for 25 to 130 s, while copying one server's 6 GB of visited steps takes about 150 s by our estimate.
The price is a longer time in which a second failure makes such a step answer 503.

## The working day

These are the queries that need a replay, of about 11,900, in the [model of a day](visited-steps.md#room) with disks of 8 GiB. The model has no faults, and has been too kind before.

| Rule | Steps of 1.4 s | 1 s | 0.7 s | Fullest disk |
|---|---|---|---|---|
| The forecast, and 70% on the fullest disk | 15 | 67 | 231 | 79% |
| Evict the least recently renewed step, at 70% on a third of the disks | 11 | 97 | 450 | 76% |
| Evict steps that have been left, and then the oldest | 20 | 70 | 219 | 76% |
| The same, at 70% on average | 0 | 4 | 81 | 82% |
| **Evict only expired leases** | 6 | 9 | 81 | 82% |

We had expected the least recently used step to be the best victim. But all live steps are renewed about equally often, and the oldest has the fewest queries to come.
Eviction of running leases lost, although it needs fewer replays. Seed 930310 of the simulator showed that it takes back what a server has promised.

With steps of 2 s or more on 8 GiB, or of 0.7 s on 12 GiB, no query needs a replay. Faster steps on 8 GiB truly do not fit.

## What was not done

**Holds and owed steps stayed in a list.** [A later change](computing-what-is-wanted.md) computes each run's own holds.

**A replay is still a hidden run.** A job would store its step under the original run, as restoring replays do. But a series reads each step of a replay from the replay's own log, so readers need the hidden run anyway, and little could be deleted.

## Many kept steps

A store looked at all of its steps after every commit and before every compaction. It now rests for 200 microseconds for each stored version after a look, and one look serves many compactions.
So its garbage lags by 2 s with 10,000 steps, and not at all with a few hundred.

Four servers ran 1,000 particles and kept every second step. They made 74 steps a second at step 100, and 83 with 6,000 kept steps. That is one trial of ef95b72a on two shared cores, so it shows only that the pace no longer falls severalfold.
An earlier trial gave 140 and 30, but it lost half of its cores meanwhile and shared the rest with other tests. [The limit has since been raised](../bugs/open/thousand-kept-steps.md).

## A shown step after two servers of five are lost

With room for 1.25 steps as the only condition, its replay began in one of two trials, did not finish within 20 s, and ended four epochs. So beside an advancing run, a replay needs 1.5 steps of reported room, and [that bug](../bugs/open/owed-step-never-comes-back.md) stays open.
