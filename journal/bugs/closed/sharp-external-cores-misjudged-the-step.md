# A sharp external core gave a time step that was far too long, or far too short

**Found by.** An independent tester of the fixes (a model).

**How it showed.** Both came with [the default step for external potentials](default-step-ignored-external-potentials.md), before any release.

- `plummer:n=1000` in `plummer:mass=100,scale=0.01` changed its energy by 83 to 217%, with no pause.
- A point mass of 4e-4 at the centre of a host made the step of a satellite at 30 kpc 47,000 times too short.

**The cause.** Both the default and the advised step took the particles' softening for the least length of a potential, which is not softened. And the default took the greatest force anywhere within the model's outermost radius, whether or not any particle gets there.

**The fix.** From physics version 11 on, a term whose core is smaller than the softening is also judged alone, by that core. For the default step, it counts only as far in as an orbit with 3% of the usual angular momentum gets, which is about one in a thousand.

**The cost.** Such a term is evaluated once more in each step. If a rarer orbit comes much nearer to a sharp core, a run with a default step pauses.

**The tests.** `test_a_core_smaller_than_the_softening_sets_the_default_and_the_advised_step` and the test after it, in `tests/cli/test_judging_time_steps.py`.
