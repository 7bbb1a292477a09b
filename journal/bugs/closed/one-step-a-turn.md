# A lost step comes back slowly if only one step fits into a turn

**Replaced.** Replays [now compute beside the run](../../decisions/runs-side-by-side.md), so the turns that this entry describes are gone.

**Found by.** The simulator, with seed 68947.

**How it shows.** Two disks are emptied, which takes the newest step, 82, of a suspended run. An alert says that the step is lost and is being recomputed. It is not back within the simulator's limit of 150 s.
In a trial with a longer limit, the step was back 190 s after the loss, and the rest of the seed passed. So nothing is lost for good, and no answer is wrong.

**The cause.** The run keeps no steps, and the restoring replay starts from step 0. Another run is advancing, so the replay gets [short turns](long-turns-of-restoring-replays.md).
A step takes about half a second here, and a turn leaves [a margin for slow steps](short-turns-with-slow-steps.md), so each turn holds only one. The replay and the live run then alternate step by step, and each pays for a change of run every time.
One round takes 2.3 s, and 82 are needed. The replay had reached step 74 at the limit.

The simulator of version 0.4.0 passes this seed, but its events differ from 28 s on, and it never loses the step. The lengths of the turns have not changed since that version.

**What was tried.** No fix was tried for this case. Longer turns would break the bound on gaps, which is why they were given up for [dozens of lost steps](../open/many-lost-steps-come-back-slowly.md).
The real fix is the same as there: a replay must compute beside the run. The simulator's limit is unchanged.

**A second case.** At 8b58317, seed 10 of the staged situation `spoiled-tail` failed in the same way. Eight lost kept steps needed 38 steps of 3.4 s, and each round of the replay and the live run took 8 s.
Two steps in each turn would just have met the limit, but would have passed the bound on gaps, so neither the turns nor the test were changed. That seed passes at 3f26a60 only because other changes gave it another history.

**The fix.** [A replay now computes beside the run](../../decisions/runs-side-by-side.md), so there are no turns.

**The test.** The staged situation `many-steps-restored` requires that restoring ends no epoch. Seed 68947 had stopped losing the step before the fix, so its test was deleted.
