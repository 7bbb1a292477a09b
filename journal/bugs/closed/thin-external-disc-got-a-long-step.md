# A thin external disc got too long a default step

**Found by.** An independent tester of the fix for tiny external point masses (a model), in six of six runs. No release had it.

**How it showed.** Beside a Miyamoto-Nagai disc that is thinner than the softening, the default step became up to 5.5 times longer. Runs paused, or changed their energy by 4%.

**The cause.** That fix lets a fast particle take a longer step past a sharp core. But every orbit crosses a disc, and a faster crossing needs a shorter step.

**The fix.** The rule leaves such discs out, so they have their short step again.

**The test.** `test_the_default_step_resolves_a_thin_external_disc` in `tests/cli/test_judging_time_steps.py`.
