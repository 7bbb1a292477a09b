# Replaying a step

A replay is a hidden run whose last step has the number of the step that was asked for. It takes turns with the other runs.

## The problem

A scientist who tried version 0.1 was told that a step was "no longer kept", although the pool could have given it back exactly.

## Where the steps are computed

| Option | Against |
|---|---|
| On the holders of the slices, inside the query engine | A second implementation of the distributed step, with its own recovery. |
| Rewind the run itself | Its newest step would go backward. |
| **A hidden run** | The pool works on one run at a time, so the others wait meanwhile. |

As a run, a replay gets balancing, two copies of each step and recovery from faults with no new code. Its first step is copied where it lies, as for a
branch. To go backward it negates the time step. Step numbers only rise, so a replay that goes back d steps to step S starts at the number S − d.
That is never negative, because the run's first step is always held, and would otherwise be nearer. A test that lost steps 0, 1 and 2
together showed the exception, so a replay now makes step 0 from the model again if it has to.

The finished step stays in the replay's own slices, and `run_storing` tells a reader where to look. Copying it back into the original run would have
been tidier, but every server would then have had to put a commit into the middle of a thinned history.

The reader takes the particles from the replay, and the time and the physics from the original run. Otherwise the export of a step that was reached
backward would carry a negative time step.

## A fair turn

| Rule | Against |
|---|---|
| Join the queue | A run of weeks would keep a replay of seconds waiting. |
| Replays first | One researcher could stop the run. |
| Fixed turns, such as 30 s and 15 s | A replay of one second would wait 15 s on average. |
| **The run is owed twice what the last replay took** | A client that follows the run sees pauses of up to 15 s. |

The first replay starts at once, and a series of short ones follows in quick succession. A turn lasts at least one step, so both sides advance even where
changing runs takes longer than a turn. The turn is in the cluster configuration, so a new leader honours it.

## What it costs

One trial, with 100,000 particles on two servers of one thread, on two cores of a machine that was busy with other work. The run took 40.4 ms a step.

| Replay | From the request until it could be read | The run's longest pause |
|---|---|---|
| 1 step | 1.0 s | 0.37 s |
| 97 steps | 5.0 s | 4.22 s |

So a replayed step cost the same as a committed one, 40 ms, and changing runs there and back cost 0.33 s. The aim of 0.8 of a committed step was missed, because a replay
still stores every step twice and commits it. It has not been measured on real machines or with a large run, where each change of runs loads every slice from disk.
