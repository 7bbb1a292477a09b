# A default time step ignores external potentials

**Found by.** An independent tester of suspected bugs (a model).

**How it shows.** A Plummer sphere in a compact potential changed its energy by 8% with no warning.

**The cause.** The default suits the model alone, and a mark comes only at four times the advised step.

**The test.** `tests/known_issues/test_physics_that_misses_its_promises.py` is expected to fail.
