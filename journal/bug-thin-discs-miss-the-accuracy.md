# Forces miss their accuracy in thin discs of over 200,000 particles

**Found by.** An independent tester of the physics (a model).

**How it shows.** The errors were 1.2 times the limit at the median, and 1.8 times at the 99th percentile.

**The cause.** Physics version 10 widened its tolerances. Version 9 meets the limits on the same disc.

**The test.** `tests/known_issues/test_physics_that_misses_its_promises.py` is expected to fail.
