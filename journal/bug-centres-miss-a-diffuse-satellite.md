# `centres` misses a diffuse satellite near its host's centre

**Found by.** Our own [trials of satellites](trials-of-inputs-and-satellites.md), in one of five such cases.

**How it shows.** A satellite of 1,000 particles, with a scale of 3, lies 8 from the centre of a host with fifty times its mass and a scale of 10.
`centres` does not list it, although it is far above `resolution_count` and `resolution_mass`.

**The cause.** `centres` goes by positions alone, and lists a peak that is two to three times as dense as its saddle. Such a satellite is only a shoulder on its host's density.

**Why it is open.** No fix was tried. A lower contrast would list the noise of a smooth halo too. The satellite stands out only in velocity, so `centres` would need the search of `groups`, which reads every particle and takes no selection.

**What a user can do.** `groups` finds it, and so does `centres` with a selection of the satellite's own particles.

**The test.** `tests/known_issues/test_diffuse_satellite.py`, which is expected to fail.
