# The page showed steps that may be falsified as sound

**Found by.** An independent tester of the live page (a model), in 0b7dbf46.

**How it showed.** After a revocation, the picture and the energy chart had no mark.

**The cause.** Nothing on the page read a step's standing.

**The fix.** The caption names the standing of the step on show, which is asked for again whenever the run's doubts change. The panels have the pool's sentence for each range.

**The test.** `test_steps_that_are_not_sound_are_marked` in `tests/page/test_only_what_is_true.py`.

**The cost.** None.
