# `centres` misses a diffuse satellite near its host's centre

**Found by.** Our own [trials of satellites](trials-of-inputs-and-satellites.md), in one of five such cases.

**How it shows.** A satellite of 1,000 particles, with a scale of 3, lies 8 from the centre of a host with fifty times its mass and a scale of 10.
`centres` does not list it, although it is far above `resolution_count` and `resolution_mass`.

**The cause.** `centres` goes by positions alone, and lists a peak that is two to three times as dense as its saddle. Such a satellite is only a shoulder on its host's density.

**What was tried.** The true contrast of this satellite is 1.5. We repeated the search outside the program, with no least contrast. With densities over 32 particles its best peak has 1.68, and noise in the host alone has 1.65.
Over 256 particles the two are 1.02 and 1.01. So at neither scale does any limit part them.

**Why it is open.** The satellite stands out only in velocity, so `centres` would need the search of `groups`. That reads every particle, takes no selection, and [sometimes lists a patch of a disc](bug-groups-list-a-patch-of-a-disc.md).

**What a user can do.** `groups` finds it, and so does `centres` with a selection of the satellite's own particles.

**The test.** `tests/known_issues/test_diffuse_satellite.py`, which is expected to fail.
