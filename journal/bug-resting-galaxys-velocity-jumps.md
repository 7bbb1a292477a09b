# A resting galaxy's velocity jumps, and `centres`, `bound` and `groups` disagree on it (open)

**Found by.** A tester of [tracked systems](tracked-systems.md) (a model).

**How it shows.** At step 150 of `galaxy:n=1e5`, `centres` gives 9.6 km/s, `bound` 8.4 and `groups` 0.0. At step 225, `centres` gives 0.0 and `groups` 6.7. The mean within 10 kpc stays at 2.5 to 2.8. With seed 2, all three jump together to 13 km/s and back.

**The likely cause.** Heavy halo particles make the nucleus wander, and the hard stop in `velocity_of` falls on either side for each query's sample.

**Is a fix left to try?** Yes: a floor on that stop's tolerance, such as 5% of the dispersion.

**What a user can do.** Average the particles' velocities within a fixed radius.

**The test.** `tests/known_issues/test_tracked_systems.py`.
