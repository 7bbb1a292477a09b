# Keeping finished work

[Takes](takes.md) saved no time, because every worker repeated the whole step. All figures here are from the simulated day, which models the costs. Nothing was timed on real processes.

    driftwell_day --servers 24 --guests 4 --even-speeds --no-queries --slowdown 0 --force-cost 4 --fault-every 10 --steps

## Where the time went

A calm step took 1.03 s. With 30 faults the day made 173 steps in place of 291, so each fault cost 4.1 s.

| Part | For each fault | Why |
|---|---|---|
| Detection | 0.9 s | 1.35 s for a pause or a power cut, and nothing for a kill |
| Agreement | Under 0.1 s | One message goes down the tree |
| Work that was given up | About 0.8 s | The step under way, and at times the finished one before it |
| The repeat's excess | 0.6 s | The heirs walked their own slices and the inherited ones, after a round without a forecast |
| The later steps | About 1.6 s | They took 1.33 s. Two of 28 servers were away on average, and an heir has one to three slices beyond its eight |

## The options

| Option | Verdict |
|---|---|
| Copy all forces in every step, or walk into two buffers in turn | It is one mechanism, but costs 16 bytes a particle in every calm step |
| Keep only finished steps | The pool waits for its last server, and that is a neighbour whose walk has stalled on the lost cells. The model would have shown a gain that real walks do not have |
| Apply the stored kicks again | It needs no copy, but is a second way through the leapfrog |
| **Keep a copy of each finished slice, and the finished buckets of an unfinished walk** | Calm steps pay nothing. A take needs 100 bytes a particle, and a server that lacks them keeps nothing |

A repeated step still drifts and builds its tree, since the heirs need everybody's cells. It also fetches as many cells as before, which is the next thing to save.

## What it gains

The time from the take to the end of the repeated step fell from 1.65 s to 0.9 s. These are days of 200 s with one seed, in one program with switches.

| | Steps, of 194 in a calm day | Takes |
|---|---|---|
| No work is kept | 114 | 16 |
| Work is kept, and a finished step that is not stored is left to a new epoch | 125 | 13 |
| **Work is kept, and that step is repeated too** | 122 | 20 |

The last two differ by less than two histories do. We chose the last, since a new epoch costs far more on real machines than in the model, and repeats the whole step if the lost owner's records had not left.

## What stands in the way

The target of 85% with a fault every 10 s allows 1.5 s for each. Detection and the absent servers' own share of the work already take 1.6 s.
Beyond that, an heir takes whole slices, so one absent server of 28 made steps 16% longer (1.37 s beside 1.18 s) where its share is 4%. That needs finer slices or more backups, which cost calm steps bytes and peers.
