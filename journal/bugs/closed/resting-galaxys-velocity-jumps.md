# A resting galaxy's velocity jumped, and `centres`, `bound` and `groups` disagreed on it

**Found by.** A tester of [tracked systems](../../decisions/tracked-systems.md) (a model).

**How it showed.** At step 150 of `galaxy:n=1e5`, `centres` gives 9.6 km/s, `bound` 8.4 and `groups` 0.0. At step 225, `centres` gives 0.0 and `groups` 6.7. The mean within 10 kpc stays at 2.5 to 2.8. With seed 2, all three jump together to 13 km/s and back.

**The cause.** Heavy halo particles make a nucleus wander by more than its shot noise, and the hard stop in `velocity_of` fell on either side for each query's sphere.

**The fix.** The tolerance includes that wandering, and the result is averaged over a range of tolerances, so it is continuous. [Tracked systems](../../decisions/tracked-systems.md#one-velocity) has the measurements.

**The test.** `test_the_queries_agree_on_a_resting_galaxys_velocity` in `tests/cluster/test_places_and_velocities.py`, and `Velocity.IsContinuous`.
