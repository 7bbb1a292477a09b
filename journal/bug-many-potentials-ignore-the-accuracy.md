# Potentials of over 200,000 particles ignore the run's accuracy

**Found by.** An independent tester of suspected bugs (a model).

**How it shows.** With an accuracy of 1e-5, the median error was 2e-4.

**The cause.** So many particles get the smooth model of the mass, whose error is fixed.

**The test.** `tests/known_issues/test_potentials_of_many_particles.py` is expected to fail.
