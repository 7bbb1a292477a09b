# Balancing noisy machines

A new balancer made steps 8 to 14% shorter in the balancer's own model, but was slower in all four simulated days. It was [adopted later](#the-second-attempt), once backups kept their slices in memory.
The version of this file in 092034ff has the design and the options that lost.

## The problem

On 600 machines, 488c0e0 had 559 owners at best and 522 at the end, although only 30 servers were very slow. One very slow step, or one speed stated at an
opening, becomes a server's speed. The server then rests, and is not measured again for up to 256 steps. Large moves of the cuts cost 9% of that day.

## The three changes

1. **The balancer of 1fb9f6d** (61504423). Loans follow a forecast of each server's speed, and the cuts move only for differences that last. Throttled servers get less work.
2. **A slow server rests only if it also lacks CPU time** (f32403e0), by two steps' loads or by its probe at an opening. Otherwise it lends, and is tried again after three steps.
   The probe alone would not do, since the leader hears of it only when an epoch opens.
3. **An opening makes no loans or moves for speed** (ed1ecf3f). A test found that today's opening also carries out the loans of plans whose steps were given up.

## In the balancer's model

These are from the case `noisy-day` of `balance_model`, with the seeds 101 to 112 on 80 servers and 101 to 104 on 600. None was used for tuning.
Its noise was fitted to 80 virtual machines. We guessed that 5 steps in 100,000 are 4 to 8 times too long, and that 1 stated speed in 100 is a fifth of the truth.
Each row includes those above it, and each cell is for 80 and then 600 servers. The standard error of a mean step is about 0.02.

| | Mean step over the ideal | Moved by cuts, % a step | Taken over by backups, % a step | Idle servers with over a quarter of a core |
|---|---|---|---|---|
| The old balancer | 1.187, 1.249 | 0.84, 0.72 | 0.34, 0.30 | 1.5, 14.7 |
| Change 1 | 1.102, 1.123 | 0.05, 0.04 | 1.27, 1.31 | 1.7, 15.0 |
| Change 2 | 1.084, 1.093 | 0.02, 0.01 | 1.19, 1.24 | 0.5, 0.8 |
| Change 3 | 1.090, 1.080 | 0.08, 0.01 | 1.18, 1.20 | 0.5, 0.8 |

## In the simulator

`driftwell_day` runs the real protocol. These are the steps in 150 s of the day, from `--servers 80 --wander --slow-from-start --healthy 40 --slowdown 0 --day 150`.
It charges 800 ns for each particle of a slice that is taken over. We also tried 175 ns, which is the delay that was seen on real machines.

| | Seed 102, 800 ns | Seed 103, 800 ns | Seed 102, 175 ns | Seed 103, 175 ns |
|---|---|---|---|---|
| The old balancer | 96 | 100 | 113 | 111 |
| Change 1 | | 72 | | |
| Changes 1 and 2 | | 75 | | |
| All three | 88 | 66 | 108 | 108 |

So the loss comes with change 1, and most of it goes when takeovers are cheap. Its steps grew longer as the day went on. We suspect a feedback, which we have not shown:
loading a slice makes the taker look slow, that looks like wander, and more wander lowers the margin for lending.
1fb9f6d's loans had at first gained nothing on real machines either, against a tenth in the same model. We were wrong to trust that model again, and ran the simulator last.

## The second attempt

A hot slice costs about 45 ns a particle to take over. These are the steps of `driftwell_day --servers 80 --wander --healthy 30 --slowdown 40 --day 200` at about that cost, for the seeds 102, 103 and 104.

| | In the 40 s after half the pool slows down | In 200 s of the day |
|---|---|---|
| The old balancer | 24, 29, 23 | 146, 143, 147 |
| All three changes | 33, 30, 28 | 147, 141, 145 |
| With [quicker relief and a longer timeout](../trials/epochs-without-a-fault.md) | 33, 29 | 139, 139 |
| The same with hot slices' kept forecast, and full shares for throttled servers | 35, 31 | 146, 145 |

So the simulator shows a gain after a slowdown, and none in the day. Our suspicion of a feedback was not needed: at least part of the first loss was the smaller share of throttled servers.
That rule cannot win in the simulator, where they are no noisier than others, but it won 5 to 7% on real machines. We kept five sevenths of its strength.
We adopted the changes because the real day's losses are those that they address: it had 19 steps with large moves, and slow servers that stayed the slowest for four steps.

In 6f0f7aca's day on 80 machines, that strength was about right. At the 99th percentile, servers with a whole core were busy for 1.84 times the mean, and throttled ones for 1.75 times.

Once queries gave way, it was no longer right, and [the rule was removed](../trials/who-is-last.md).
