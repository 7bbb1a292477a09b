# Substeps hide a time step that is too coarse

**Found by.** An independent tester of the physics (a model).

**How it shows.** A leapfrog step of 9.6 times the advised one gave no mark and no pause.

**The cause.** Only the diagnostics of a step's last leapfrog step are kept.

**The test.** `tests/known_issues/test_physics_that_misses_its_promises.py` is expected to fail.
