# Hole substeps hide a time step that is too coarse for a binary

**Found by.** An independent tester of the physics (a model).

**How it shows.** A binary changed the energy by over 100% with no warning.

**The cause.** The advised step sees only the main kick, and not the kicks of the hole substeps.

**The test.** `tests/known_issues/test_physics_that_misses_its_promises.py` is expected to fail.
