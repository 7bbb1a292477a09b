# A default time step spoiled a run in an external cusp or sheet

**Found by.** An independent tester of the physics (a model).

**How it showed.** A light cloud in `--external hernquist:mass=1,scale=0.5` changed its energy by 41%, and one in a logarithmic potential with `qz=0.02` by 37%. `evolve` said nothing.

**The cause.** The step went by the acceleration and the softening. But a cusp's pull turns round at its centre, so the error of a passage goes by the speed. A flattened potential was judged by its unflattened core.

**The fix.** From physics version 11 on, a particle that falls through a Hernquist or NFW cusp may move 3% of its scale in a step. Both the default and the advised step have that rule.
The default step also resolves the thickness of a flattened logarithmic potential. The advised step does not see that thickness.

**The result.** Five such runs changed their energy by 19 to 115%, and now by 0.03 to 1.9%. The error still grows with the length of the run.

**The tests.** `test_the_default_step_resolves_a_fall_through_an_external_cusp` and `test_the_default_step_resolves_a_flattened_logarithmic_potential`.

**The cost.** Those runs take four to eight times as many steps.
