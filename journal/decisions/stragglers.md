# A step that a straggler holds up is given up, and its followers compute it

Waiting for the loads costs two slow steps. Opening a new epoch at once costs about half as much.

## The problem

A server that drops to a tenth of its speed reports it when its step ends, and by then the next step is planned. The
pool crawls through both.

## Options

1. **Swap when the loads arrive.** The slow server's followers own its slices from the third step on.
2. **Give the step up.** A server that has been busy 2.5 times as long as its recent steps took tells the leader. The
   leader opens a new epoch, as for a failure, and its plan gives the slices to their followers. A step is a pure
   function, so doing it again is harmless.

Both were built, and timed alternately on 8 pinned servers with 1M particles each, on a busy shared 32-core AMD EPYC
virtual machine. One server was throttled to 7% of the time. Its steps grew only five to seven times longer, as it had
been sharing its core's resources before. For the first option the second was switched off by its threshold.

| Seed | Option | Step before, s | The next four, s | Steps lost in eight |
|---|---|---|---|---|
| 1 | Swap | 0.58 | 3.67, 4.36, 0.66, 0.76 | 13.1 |
| 1 | Give up | 0.63 | 3.71, 0.59, 0.82, 0.79 | 6.9 |
| 2 | Swap | 0.69 | 2.92, 3.03, 0.65, 0.68 | 6.6 |
| 2 | Give up | 0.70 | 3.73, 0.53, 0.69, 0.64 | 3.9 |
| 3 | Swap | 0.64 | 4.11, 3.95, 0.90, 0.46 | 11.8 |
| 3 | Give up | 0.62 | 3.39, 1.12, 0.04, 0.45 | 5.4 |

Giving up wins, and its cost does not grow with the slowness. Swaps stay as well: they cost nothing, and they handle
milder drops, short steps and a server's first three steps of a run or after an alarm, which are never given up so that
the run must advance.

## Not built

Followers that compute every slice too, with the first result winning, would double the work of every step to guard
against a rare event. Starting them only when a server is late, without a new epoch, would save the roll call, which
took about 0.1 s here. But two servers would then answer for one range within one force pass.

## False alarms

Only the server itself can tell slowness from waiting for others, so it does the judging. It allows for its forces
having become dearer, and ignores a step in which its process was paused. The leader waits 0.2 s for others, and does
nothing if the step has ended meanwhile or if more than a third are slow.

## Many at once, and a new leader

On 268 machines we slowed 13 to a tenth at the same moment, and the pool committed nothing for 24 s. It gave the step up three
times, each time for the few that had spoken first. Two never spoke: the slowdown had caught the end of their step before, and
they judged by the longest of their last three. Later the leader was killed. Its successor knew no speeds, gave the benched
servers full shares, and made two commits in 25 s.

Both have one remedy. Each server keeps the speed of its last quarter second of force work, and states it at every roll call. One
new epoch then relieves all who are slow, whoever caused it, and a new leader starts from those speeds. A server also judges by the
median of its last three steps now, and excuses a step in which it moved many particles. On 64 machines the same slowdown then cost
one epoch.

## Those who were only waiting

On 80 machines we slowed four to a tenth at once, and it cost three epochs and 17 s. Most of a pool waits for the last server of a
step, and a server that turns slow while it waits does no force work by which to notice. It stated its old speed, was given its
old share, and held up the next try. We staged this on 8 pinned servers by slowing a second one while it waited for the first.

Timing all kinds of work would not help, since a waiting server does none. So the roll call that follows an alarm asks for a
**gauge**: each server keeps its compute thread busy for 0.12 s, and divides its process's CPU time by the time that passed. Its own
queries count as time received, so they do not look like slowness. It then states at most its best speed times that share. A
healthy pool never gauges, and neither does the roll call after a failure. A core that runs all the time but slowly still shows
only in force work.

| Second server slowed a step after the first | Trials with an alarm | Of those, with a second epoch |
|---|---|---|
| Before | 6 | 2 |
| With the gauge (six of them before the last change below) | 8 | 0 |

These ran on a shared 32-core AMD EPYC virtual machine, so busy that the steps lost (4 to 24) tell the two apart no better than
chance. Servers throttled to a tenth gauged 2 to 21%.

At first the loop ended the spinning, and in two trials a slow server then missed the roll call. A small test program showed
why: in a process that runs for 2 ms at a time, a spinning thread can keep a less nice one off the core for seconds. The spinning
now ends by itself. The same effect makes a very slow server seem to stand still, which used to excuse its whole step, so that it
raised no alarm. Now only the time of the stall is excused.
