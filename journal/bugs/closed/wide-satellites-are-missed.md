# `groups` and `centres` miss a satellite that overlaps its host's centre

**Found by.** Our trials of [diffuse satellites](centres-missed-a-diffuse-satellite.md).

**How it shows.** A Plummer sphere of 500 particles, with a scale of 7, rests 7 from the centre of a host with twenty times its mass and a scale of 10. Neither query lists it, although `bound` of its own particles keeps it.
It depends on the seed. Of 22 satellites at rest within the host's scale radius, with scales of 0.4 to 0.6 of their distance, only 5 were found. All 6 with the scale 5 at the distance 14 were found.
With the scale 3 at the distance 6, all of six were missed, and the host's model lay most of the way toward the satellite in the two whose logs we read.

**The likely cause.** Such a satellite is hardly denser than its host even in phase space, and its potential binds more of the host's particles than of its own. A tide would destroy it within an orbit, so it occurs mostly in initial conditions.

**What was tried.** With looser tests, `centres` found two more of five such satellites, and listed dozens of pieces of tidal tails.

Logs of the fits then showed two more causes. The host's model slides toward the cold satellite, whose seeds then fail the test of contrast. Or the satellite explains the host's lowest energies, so that the host's model ends.
We let only heavier or concentric rivals end a model. That found 2 more of 38 satellites, and made one host 11% too light, so we took it out. A cure needs a centre for the host that a cold clump cannot draw away.

We then took each model's centre from its inner third in place of its inner twentieth. Of 24 scenes, that found three more satellites and lost two others, and none with the scale 7. So we took it out too.

**The fix.** [Systems are now tracked](../../decisions/tracked-systems.md). Such a satellite is found if it is a `galaxy`, or if its IDs are named in `sources`. Without either, one step does not show it, and the guide says so: it is a limit of the method, and no longer a broken promise.

**The test.** `test_a_satellite_as_wide_as_its_host_is_found` and `test_a_diffuse_galaxy_deep_in_another_is_a_group_and_a_centre`.
