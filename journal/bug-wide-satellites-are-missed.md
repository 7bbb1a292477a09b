# `groups` and `centres` miss a satellite that overlaps its host's centre (open)

**Found by.** Our trials of [diffuse satellites](bugs/centres-missed-a-diffuse-satellite.md).

**How it shows.** A Plummer sphere of 500 particles, with a scale of 7, rests 7 from the centre of a host with twenty times its mass and a scale of 10. Neither query lists it, although `bound` of its own particles keeps it.
All such cases had a scale of at least half their distance from the host's centre, and moved no faster than the host's particles.

**The likely cause.** Such a satellite is hardly denser than its host even in phase space, and its potential binds more of the host's particles than of its own. A tide would destroy it within an orbit, so it occurs mostly in initial conditions.

**What was tried.** With looser tests, `centres` found two more of five such satellites, and listed dozens of pieces of tidal tails.

**What a user can do.** Select the satellite's own particles, by `galaxy` or by their IDs.

**The test.** `tests/known_issues/test_systems_that_are_missed.py`.
