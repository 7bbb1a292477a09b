# Balancing noisy machines

Where speeds wander, loans now follow them from step to step, and the cuts move only for differences that last.
**Most gains here are from the model** (`tests/support/pool_model.h`), which was fitted to real machines. [On those machines](#on-real-machines), the gain came only with one more rule.
The first sections describe the work of 1fb9f6d, which was set aside with the rest of that commit. It was [adopted later, with two more rules](#idle-servers-and-new-epochs).

## The problem

On a working day on 80 one-core virtual machines, the mean server was busy for 1.2 s of a step, and the slowest for 2.3 s.

- The machines were far noisier than the model, and the noise lasted. The logarithm of a server's busy time for each
  particle had a spread of 0.245. Its autocorrelation was 0.71, 0.62, 0.43 and 0.13 after 1, 2, 8 and 32 steps. With an
  average of 16 steps and a margin of 22%, the same server was often the slowest for 5 to 10 steps.
- Five large moves of the cuts cost about 5% of the day, for no visible gain. The speeds that they were made for were gone
  within about 16 steps.
- A server with a slow disk was given loans. Reading one slice held a step for 5.4 s.

## The model

We added these to the model, and call the case `noisy-day`:

| Part | Value | Source |
|---|---|---|
| Noise that is new in each step, that lingers for two steps, and that lasts for 25 | 0.08, 0.105 and 0.18 | The spread of the change in speed over 1 to 64 steps. The last part changes in jumps, and is skewed |
| More noise before the step's barrier | 0.2 | Building the tree varied more than the forces |
| The cost of a region drifts | 0.8% a step | Without any move, a server's particles changed by 0.55% a step, and by 16% in 60 steps |
| Loading a slice | 450 ns a particle, of which three quarters can use idle time | 485 times a server gained a slice. That added about 0.05 s to 285,000 particles' first step and the one before |
| A slow disk | 160 bytes a particle at 10 MB/s. The leader knows after two steps | The real stall. The two steps are a guess |
| A new leader | In one new epoch of eight | A guess |

With the old balancer, the slowest server took 1.84 times the mean in this model, and 1.88 times on the machines. The model
also made large moves, as the machines did. As a second check we replayed 86 recorded steps of 71 real servers in place of the fitted
noise. That gave 1.75. The recording is not in the repository.

## What was chosen

1. **A forecast from two averages.** One is of 32 steps, and one of about three. A least-squares fit over the whole pool
   says how much of their difference is still there two steps later. On quiet machines that is nothing.
2. **One local search for all loans.** It replaces the separate rules for lending and for taking back, and can also pass a
   loan on. It lowers a smooth maximum of the finishing times, plus a price for each loan and each change of owner.
3. **Wander counts as doubt about a move of the cuts,** and about whether a server is idle. Backups are chosen by lasting
   speeds, and a lender stays the backup of what it has lent.
4. **A slow disk backs up nothing and takes over nothing.** Nor does a server take over anything just after a stall.
5. **A new leader carries on with its predecessor's domains and loans,** if its first measurement shows them to be sound.

## Results

Steps are given over the ideal one, which is that of equal servers with the same noise and an equal split. There were
500,000 particles a server. No seed here was used for tuning: 16 for the noisy day on 80 servers, 12 for 12 servers, 3 for
the hour and the noisy day on 600, 2 for the rest on 600, and otherwise 6. Each cell is old, then new.

| Case | Mean step | Slowest over mean | Moved by cuts, % a step | Copied, % a step | Stretches a server |
|---|---|---|---|---|---|
| **The noisy day, 80 servers** | **1.172, 1.036** | 1.84, 1.71 | 0.72, 0.02 | 0.83, 0.79 | 1.56, 2.11 |
| The same with recorded noise | 1.229, 1.122 | 1.75, 1.66 | 0.62, 0.04 | 0.67, 0.66 | 1.45, 1.93 |
| The same for an hour | 1.190, 1.058 | 1.85, 1.73 | 0.80, 0.05 | 0.85, 0.85 | 1.54, 2.29 |
| The noisy day, 600 servers | 1.186, 1.090 | 2.38, 2.29 | 0.44, 0.01 | 0.64, 0.59 | 1.57, 1.99 |
| The noisy day, 12 servers | 1.249, 1.148 | 1.49, 1.44 | 1.31, 0.49 | 2.30, 2.12 | 2.06, 2.39 |

| Mean step, where the noise does not last | 80 servers | 600 servers |
|---|---|---|
| The working day | 1.206, 1.198 | 1.166, 1.156 |
| A start on quiet machines | 1.071, 1.074 | 1.093, 1.090 |
| A third of the servers fall to half speed | 1.197, 1.202 | 1.240, 1.250 |
| One falls to a tenth | 1.199, 1.199 | |
| A moving hot region | 1.339, 1.339 | 1.380, 1.359 |
| A region grows dearer, and cheap again | 1.235, 1.219 | 1.237, 1.238 |
| A server is away for 15 steps in every 60 | 1.110, 1.103 | |
| The leader is lost | 1.107, 1.099 | |
| An eighth more servers join | 1.420, 1.391 | |

The price is half a stretch more for each server on noisy machines. On the real ones, a server that gained a slice sent
about 0.75 MB more of remote mass in a step, and one that lost a slice 0.4 MB less, of 17 MB in all. The model charges for
that, but does not count peers. In the second table, stretches rose by up to 0.15 a server.

## What else was tried

These are mean steps of the noisy day on 80 servers, on 3 to 12 tuning seeds. The model and the rest of the balancer
changed between rows, so compare only within a row. Differences under about 0.01 are noise.

| Option | With | Without | Verdict |
|---|---|---|---|
| The new forecast alone, for loans and cuts alike | 1.183 | 1.188 | The cuts chase it, and move half as much again |
| The old rules for loans, with the cuts held still: the forecast | 1.072 | 1.139 | Kept. Holding the cuts still gave the rest |
| The local search in place of the old rules | 1.058 | 1.072 | Kept |
| Trying two trades at once, through a backup | 1.059 | 1.058 | Dropped |
| A higher gain after a sudden slowdown | 1.052 | 1.058 | Kept |
| A gain of 0.2 or 0.45, in place of 0.3 | 1.078, 1.068 | 1.072 | Flat, and a higher gain trades more |
| A lasting speed of 24 or 100 steps, in place of 48 | 1.059, 1.060 | 1.058 | Flat. It is now 32 |
| Twelve slices a server, in place of eight | 1.069 | 1.068 | Dropped |
| A price of 0.05 or 0.12 for a loan, in place of 0.08 | 1.058, 1.070 | 1.068 | They make 2.24 and 1.91 stretches, for 2.09. Peers may cost more than the model says |
| Sizing domains by lasting speeds also around the loans | 1.423 | 1.088 | The cuts undo the loans |
| Calling a server idle at 0.4 of its share, in place of 0.7 | 1.063 | 1.077 | The limit now falls with the wander |
| A margin for lending that falls with the wander | 1.061 | 1.073 | Kept. Without any margin, quiet pools made loans where cuts are better |
| A margin that rises with the noise | 1.092 | 1.069 | Dropped |
| A new leader lends at once | 1.068 | 1.082 | Kept, but only for a sound plan. Otherwise loans stood in for a move that was needed |
| A higher bar for replacing a backup | 1.058 | 1.058 | Kept where speeds wander, since it copies 0.9% a step for 1.3% |
| A horizon of 30 steps, in place of 60, over an hour | 1.024 | 1.027 | Left at 60. The doubt does this work |
| No takeovers just after a stall, on 600 servers | 1.078 | 1.098 | Kept. A slow disk stalled one step, its server was rested, and it then took all its slices back, in a step of 25 times the usual |

## On real machines

The model promised a step that is a tenth shorter. On 80 one-core virtual machines the new balancer at first gained nothing: 3.88 times the ideal step against 3.80, on the same day and the same machines.

The model gave all servers the same relative noise, and that was wrong. Stolen time, queries and loading a slice cost a fixed amount of CPU, which weighs more on a throttled server. At the 99th percentile, a fast
server was busy for 1.63 times the mean, and a throttled one for about 2.0. A throttled one was the slowest in two steps of three.

| Option | Result |
|---|---|
| Keep the same amount of work in reserve on every server (ab5b02d, removed in 3a30a24) | 3.59 and 3.82 on two days that had taken 3.88 and 4.29, with two other changes. But it also holds back servers that are slow and steady |
| **Give less work only to servers that are throttled, and only in a noisy pool** (chosen) | Its days are in the records of 1fb9f6d. In four recorded days, 0.7 to 0.8 of their former share was best, by 5 to 7% |

## Idle servers and new epochs

On 600 machines, 488c0e0 had 559 owners at best and 522 at the end, although only 30 servers were very slow. One very slow step, or one speed
stated at an opening, became a server's speed. The server then rested, and was not measured again for up to 256 steps. Large moves of the cuts cost 9% of that day.

- **A server now rests only if it also lacks CPU time,** which its loads already show. Otherwise it lends its slices, and is tried again after three steps.
  A rest ends only with a measurement. Without that rule, a tenth-speed server came back whenever the pool's typical speed fell a little.
- **An opening makes no loans or moves for speed.** A test found one more source of them: the opening carried out the loans of plans whose steps had been given up.

The case `noisy-day` gained rare steps that are 4 to 8 times too long (5 in 100,000), and stated speeds that are a fifth of the truth (1 in 100). Both rates are guesses.
With them, the old balancer leaves 15 of 600 servers idle on average, where the real day had 11 to 48. The model's CPU probes are always fresh, and real ones are not.

These are from `balance_model`, with the seeds 101 to 112 on 80 servers and 101 to 104 on 600. None was used for tuning. Each row includes those above it, and each cell is for 80 and then 600 servers.

| | Mean step | Moved by cuts, % a step | Idle servers with over a quarter of a core | Slower servers that own slices |
|---|---|---|---|---|
| The balancer of eb82e7a | 1.187, 1.249 | 0.84, 0.72 | 1.5, 14.7 | 0.15, 0.32 |
| That of 1fb9f6d | 1.102, 1.123 | 0.05, 0.04 | 1.7, 15.0 | 0.13, 0.33 |
| Resting only for lack of CPU time | 1.084, 1.093 | 0.02, 0.01 | 0.5, 0.8 | 0.12, 0.28 |
| A calm opening | **1.090, 1.080** | 0.08, 0.01 | 0.5, 0.8 | 0.11, 0.25 |

The standard error of a mean step is about 0.015 on 80 servers and 0.02 on 600. So only the first change is a clear gain in speed, and the last shows none.
It is kept because the model has none of an opening's other work, with which loans compete on real machines. The slowest server over the mean did not fall: it went from 1.88 to 1.97 on 80.

On one seed, the other 22 cases were faster or within 0.5%, except for two starts. `fan-out` lost 2%. `mixed` lost 5%: its tenth-speed servers state no speed before their first step, and now rest a step later.

DAYRESULT
Two options were set aside by reasoning alone.

- **Resting by the CPU probe alone.** The leader hears of probes only when an epoch opens, so a server could neither begin nor end a rest in between.
- **Never lending a server's last slice,** so that it is always measured. At a tenth of its speed, one slice and its backups take about twice the ideal step.

## What is left

- Slices change owner four times as often. So a disk that has just turned slow is more likely to be given a slice before
  the leader knows, and the pool then waits while it is read. The model includes this.
- A slowdown still costs two steps, because plans are made two steps ahead. With free moves, the recorded noise would leave
  the slowest server at 1.59 times the mean, and at 1.51 if plans were made one step ahead.
- Resting servers own a little for four steps of each trial, and one that recovers waits for the next trial. Probes within an epoch would end both.
- The two later rules have not run on real machines.
