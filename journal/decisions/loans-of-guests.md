# The loans of a guest that leaves

## The problem

When a guest left and another joined every 30 s, a simulated pool of 28 kept 90% of its pace, although no epoch ended. The steps after each exit took 1.13 s in place of 1.02 s.

We had guessed that the balancer was slow to give the newcomer its share. The plans showed another cause. The guest's slices were lent to their backups, and the loans stayed for 24 steps, so that an absent server can return to its domain. A guest never does.

## The change

A loan counts as old at once if its lender is a guest that is leaving. The balancer then cuts the domains afresh as soon as that pays. A member that restarts keeps its place as before, and so does a guest that vanishes without a word.

## What it gains and costs

    driftwell_day --servers 24 --guests 4 --even-speeds --no-queries --slowdown 0 --force-cost 4 --day 200 --fault-every 0 --guest-every 30

| Simulated day | Steps before | Steps after |
|---|---|---|
| That one, with four seeds. A calm day has 194 steps | 172, 178, 173 and 174, or 90% | 183, 180, 185 and 183, or 94%. The target of 95% is **missed** |
| Mixed and wandering speeds, with queries and an exchange every 45 s | 129, 132 and 132 | 128, 132 and 134 |

The balancer's model gives these changes of the mean step, each from four seeds of 120 steps. The first figure is for 28 members, and the second for 80.

| Speeds | An exchange every 30 steps | Every 10 steps |
|---|---|---|
| Even | -3.9 and -2.3% | +0.3 and -2.6% |
| Mixed and steady, with dearer moves | -3.5 and -0.9% | **+5.0 and +2.2%** |
| Mixed and wandering | 0 and 0% | -0.7 and 0% |

So the rule loses if guests change so often that the cuts never rest, and does nothing in a turbulent pool, where large moves seldom pay. We kept it, because batch jobs last for hours, and the move must then be made anyway.
Nothing was timed on real processes. What is left of the loss is mostly the few steps in which the cuts move.
