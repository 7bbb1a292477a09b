# The advised step ignored the thickness of a flattened potential

**Found by.** The author of [the default step's rule for sheets](default-step-missed-a-cusp.md) (a model), who left it as a limit.

**How it showed.** In `logarithmic:speed=220,core=0.1,qz=0.02`, a run with the advised step changed its energy by over 2% within 67 steps.

**The cause.** Only the default step knew that such a potential is a sheet, which every orbit crosses.

**The fix.** From physics version 13 on, the advised step applies the same function at the place of each block's innermost particle. It decides only for flattenings under about 0.1, or inside the core. It costs three multiplications a particle in runs with a logarithmic term.

**The test.** `test_the_advised_step_resolves_a_flattened_logarithmic_potential`.
