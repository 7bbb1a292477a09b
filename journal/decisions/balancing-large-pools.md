# Seats move whole: cuts creep, or leap once

Every server keeps one stretch of the curve. Cuts move only when the steps to come repay it, and a long way at once.

## The problem

[The first balancer](balancing.md) worked on 64 real machines and harmed 600. Over steps 2 to 17 of the full-size run
the busiest server's peers rose from 86 to 215, the mean time for forces from 0.31 to 0.40 s and remote bytes by half,
while the slowest server stayed at 1.1 to 1.2 s against a mean of 0.6.

Differences in speed and cost add up along the curve, so in a large pool a seat lies many servers' widths from where an
equal split puts it. Each plan moved a small share of everything that was out of place, toward seats that were worked out
anew from noisy speeds, and swapped slices to far followers for ordinary differences in speed. Domains became slivers,
and the model charged nothing for that.

What a sliver costs, by `force_bench` with `merger`, 64M particles and 256 servers, altered to give pieces of 8% of each
share to far servers:

| Extra pieces a server | Mean peers | Remote cells, MB a server | Top of the tree, MB at the root |
|---|---|---|---|
| 0 | 48 | 1.21 | 2.5 |
| 1 | 71 | 1.46 | 3.3 |
| 3 | 116 | 1.97 | 4.7 |

## Options

The model now has machines 1.8 times apart, steps that jitter by a tenth, two galaxies with dear, churning cores, a cost
for each stretch, and moves as dear as real ones. It does not charge for peers. **These figures are from the model**, by
`balance_model 600` with seeds 11 and 12. Times are means over the ideal, which is an equal pool with the same noise and
no galaxies, and the worst step of either seed is in brackets.

| 600 servers | Slivers (56ba696) | Creep only | Hand-offs (aef5126) | Creep or leap |
|---|---|---|---|---|
| Steps 1 to 40 | 1.56 (3.4) | 1.83 (3.4) | 1.29 (2.0) | 1.29 (5.3) |
| Steps 41 to 140 | 1.79 (3.3) | 1.44 (2.0) | 1.13 (1.3) | 1.10 (1.3) |
| Stretches a server in those, and the most | 17, 174 | 1, 1 | 2.0, 3 | 1, 1 |
| New pairs of owner and follower a step, in steps 1 to 40 | 140 | 6 | 10 | 3 |
| A quarter fall to half speed and a twentieth to a tenth: the next 40 steps | 2.19 | 2.90 | 2.00 | 1.76 |
| The 100 after those | 1.48 | 1.35 | 1.22 | 1.12 |
| A fifth of the curve grows three times dearer in 40 steps, and cheap again | 1.92 (2.4) | 1.46 (3.1) | 1.24 (1.6) | 1.24 (4.9) |
| A lab is lost for good: the next 40 steps | Stopped unfinished | 1.72 (2.0) | 1.17 (1.6) | 1.27 (6.3) |

- **Creep only** moves cuts between neighbours, a little in a step. A particle passes through every server on its way, so
  it never catches up. It is the present code with leaps switched off.
- **Hand-offs** have no seats. A late server gives the end of a stretch to the nearest early one. They move a tenth as
  many particles and have no long step, and they are the better answer to a sudden change of cost or of members. But
  every server is left with two stretches, which by the first table is half as many peers again, and peers are what broke
  the real pool.
- **Creep or leap** was chosen. Moving a seat by ten widths costs no more than by one, since each server sends what it has
  and receives what it gets. So a long way is gone in one step. That step is the price.

A mix, with hand-offs between leaps, might have the best of both. It was not built.

## The other cases

| Creep or leap, in the model | 64 servers | 600 |
|---|---|---|
| Steady, and the particles moved a step | 1.09, 0.04% | 1.10, 0.03% (1.11, 0.02% at 1,000) |
| Steady with a quarter at half speed and a twentieth at a tenth | 1.11 | 1.12 |
| The ten steps after they fell | 7.7 7.7 2.1 5.5 1.4 1.5 1.6 1.6 1.1 1.4 | 8.5 8.3 2.8 7.3 1.6 1.3 2.0 1.3 1.5 1.1 |
| After one falls to a tenth | 8.5 8.8 1.2 1.3 1.4 1.3 1.3 1.3 1.3 1.3 | 8.0 8.3 1.2 1.3 1.3 1.3 1.3 1.3 1.2 1.2 |
| A moving region at 30 times the gravity, and the most stretches | 1.14, 14 | 1.16, 9 |
| The fifth that grows dearer | 1.28 (1.8) | 1.24 (4.9) |
| One server away for 15 steps in 60, without the time to notice | 1.10 | 1.10 |
| One lab, likewise | 1.15 | 1.13 |
| The 40 steps after the leader is lost | 1.17 (1.4) | 1.16 (1.5) |

Observing a step and making a plan takes 3 ms at 64 servers, 13 at 600 and 21 at 1,000, on a shared 32-core AMD EPYC
virtual machine.

## What real machines showed

An early form (c336d79) ran on 268 real machines, with every server tracing its steps. The median step was 1.03 s, where
260 machines had taken 1.59 s, though the links had been improved too. In the two steps inspected, every server had one stretch.

- **A leap took about 4 s**, over three times what had been assumed, and at that lower price a second one was made for a
  gain of a tenth. Now a leap must gain 30% of the time that a server is busy, or less as the steps since the last one
  mount up.
- **The cost of particles is right.** Fitting the constants of `work.h` to those traces lowered the error only from 7.84%
  to 7.78%. The rest follows the machines, whose speeds wander. In `force_bench` with 64 servers, time over counted cost
  scatters by 3.5% along the curve.
- **Servers in the cores finished about 55 ms later than their busy time said**, against those in the halo, partly by
  waiting for remote cells. Migration now counts for more in a share than in a speed. This has not been measured apart.
- **Trying a benched server delayed everyone by 0.2 s**, and thirteen took turns. They are now tried together, and rarely.

## Wrong guesses

- **That the last plan is that of the last commit.** After a failure just before a leap, no found slice was in it, and
  each would go to either holder. The balancer now remembers its last seats, and otherwise goes by who holds the neighbours.
- **That a new leader may balance at once.** Knowing no speeds, it leapt toward an equal split and back.
- **That the later of two odd steps tells the new speed.** A stall after a slightly slow step then set off a leap, once or
  twice in 100 steps of 600 servers that stall three times in 1,000. The milder one is taken now.
- **That lateness is lateness.** A server on trial has about one piece of a profile, and the whole pool leapt for the luck
  of rounding it.

## Strides

At first the particles made a leap in one step. On 80 real machines that took 2.2 to 2.6 s, and held up the commit before it as long,
where a step took 0.75 s. With slow servers in the pool one took 8.9 s, just after a lab had come back, which passed the bound on gaps
though nothing had failed.

Now the seats still leap at once, and then stand still while every run of cells that is away from home sends the same share of itself
in each step. Each server's load so lies between its old and its new one, and it has about two stretches. That is what the slivers
lacked: a goal that stays put. A stride may take half of a server's busy time, or one step's gain if that is more.

| | One step (506eb49) | Strides |
|---|---|---|
| Model of 600, worst step of the first 40, over the ideal | 5.3 | 2.4 |
| The same, their mean | 1.30 | 1.35 |
| The same two, after a lab is lost for good | 5.2, 1.24 | 1.9, 1.27 |
| 80 real machines, slowest of steps 2 to 13 | 2.64 s | 1.11 s (1.42 s in a run with [stuck detours](routes.md#detours-that-never-ended)) |
| The same steps, in all | 12.4 s | 11.4 s (13.6 s) |

The model says that strides cost about two steps more in all, and the real machines showed no clear difference. On 600, no step of the
first leap took over 1.6 s. The price is that a pool is slower to reach its balance: after 180 of 600 servers slowed at once, it took 13 steps
and two leaps.

## Not solved

A new leader that comes in the middle of the strides does not know their goal, and begins another leap.
Nothing bounds a server's stretches in an emergency or near a hot region. The tree is built before a barrier and goes with
particles, not cost, so no one cut levels both phases.
