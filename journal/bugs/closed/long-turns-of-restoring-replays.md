# Replays that nobody had asked for stopped the run for 15 s

**Replaced.** Replays [now compute beside the run](../../decisions/runs-side-by-side.md), so the turns that this entry describes are gone.

**Found by.** An independent tester's check of the promises, in the campaigns with seeds 223, 201 and 742.

**How it showed.** After steps had been lost, the run stood still again and again for up to 15 s, where a fault may cost two steps and 2 s or 5 s. In one case a replay kept the pool through epoch after epoch, because its source was damaged.

**The cause.** A restoring replay had the same turn as a client's, and kept it through faults until it had made a step.

**The fix.** Every replay that the pool begins by itself has short turns. The leader plans no step that would begin after 1.7 s, less twice what the last change of run took. An epoch that follows a fault computes nothing for such a replay, and hands the pool back.
So does one in which the replay cannot go on. A replay that has lost its newest step begins again, and is not recomputed in one turn. A change of run gives up an inventory, so the run keeps the pool until one has ended.

**The test.** `ManyLostStepsTest.TheRunNeverPausesForMoreThanTwoSeconds`, and the staged situations `many-steps-restored` and `fault-in-a-short-turn`. They were not run against the old code.

**The cost.** The pool changes runs far more often, and each change takes about 0.2 s in a small pool. To make up for that, the run gets only a tenth as long as each turn took, or one step, where it had a third of the pool's time.
With 1.5 s in place of that limit, seed 3 of the staged situation `hangs-again` did not have its steps back within 150 s. In a large pool, where a change of run takes seconds, a turn is one step, so restoring is slower than it was and the bound is still missed. That was not measured. `Turn.owed_ms` now also holds the length of a short turn.

**Since then,** the turns and their tests have been deleted. [A replay computes beside the run](../../decisions/runs-side-by-side.md).
