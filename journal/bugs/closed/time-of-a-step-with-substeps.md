# The guide's formula for a step's time left out the substeps

**Found by.** An independent review of 951aeee.

**How it showed.** With `--substeps 2`, each step added twice the `dt` of the status to the time.

**The cause.** The answers were right, and the sentence in `docs/api.md` was older than substeps.

**The fix.** The formula has the factor `substeps`, which the status gives.

**The test.** `test_the_guides_formula_gives_the_time_of_a_step` in `tests/cluster/test_substeps.py` evaluates the guide's own formula.

**The cost.** None.
