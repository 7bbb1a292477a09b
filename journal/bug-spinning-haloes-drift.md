# A spinning or anisotropic halo of over a million particles drifts

**Found by.** An independent tester of the physics (a model).

**How it shows.** The centre of mass moved at 0.13 to 0.18 km/s.

**The cause.** The mean velocity is subtracted only from components of up to 2^20 particles.

**The test.** `tests/known_issues/test_physics_that_misses_its_promises.py` is expected to fail.
