# `follow` gave a galaxy at rest a velocity

**Found by.** An independent tester (a model).

**How it showed.** A series that followed a lone galaxy of 100,000 particles moved at 7.7 km/s rms, while the galaxy's stars moved at 0.8.

**The cause.** `centres` took the mean velocity of the few hundred particles in its last sphere. `bound`, `groups` and `frame` each had another definition.

**The fix.** All now take [the mean of as much as moves with the nucleus](../../decisions/tracked-systems.md#one-velocity).

**The test.** `test_a_galaxy_at_rest_is_at_rest_in_every_query`.
