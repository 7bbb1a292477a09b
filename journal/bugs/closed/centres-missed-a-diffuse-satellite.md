# `centres` missed a diffuse satellite near its host's centre

**Found by.** Our own [trials of satellites](../../trials/trials-of-inputs-and-satellites.md), in one of five such cases.

**How it showed.** A satellite of 1,000 particles, with a scale of 3, lay 8 from the centre of a host with fifty times its mass and a scale of 10.
`centres` did not list it, although it is far above `resolution_count` and `resolution_mass`.

**The cause.** `centres` went by positions alone, and such a satellite is only a shoulder on its host's density.

**The fix.** If the peaks are fewer than `count`, the front server searches a sample of 163,840 selected particles for the seeds of `groups` (`dynamics/groups/shoulders.h`).
A seed is listed if it binds 70 of them, is round, stands out from its orbit, and is most of what moves with it.

**The result.** The trials are random satellites whose central density is 0.4 to 4 times their host's at that place. `centres` lists both systems in 37 of 40 that played no part in choosing the limits.
[Those that are missed](wide-satellites-are-missed.md) have a scale of at least half their distance from the host's centre, and `groups` misses them too.

**The test.** `test_a_satellite_that_is_only_a_shoulder_is_a_centre` in `tests/cluster/test_patches_and_shoulders.py`.

**The cost.** Such an answer took five to ten times as long: 1.3 s in place of 0.2 s for 40,000 particles, and 2.8 s for a cold disc of 50,000. That was a partly unoptimised build against an optimised one, on busy cores.
With 160,000 particles that are all at rest, it takes about 8 s of CPU time, and 40 s if they form a thin disc. Masses that span 19 decades took 48 s. More particles cost no more.
An answer whose list is full, as with `count=1` or `follow`, costs no more. The page asks for four centres when it follows a galaxy, so it pays this.

**What failed.** No limit on the contrast in density parts this satellite from noise: over 32 particles the two are 1.68 and 1.65.
Without the last of the four tests, and with 50 bound particles, 16 steps of a merger had 27 false centres in its tails. With it, two steps list one clump.
The first version took quadratic time for coincident particles and for cold clouds. So a heap counts as one particle, and a seed is dropped at once if it binds eight times its own mass.
