# A heavy satellite can take a patch of a disc in a rigid halo (open)

**Found by.** An independent tester (a model), also in release 0.8.

**How it shows.** A disc of mass 5.5 rests in a rigid halo, and a galaxy of 8.6 passes 60 kpc away in its plane. `groups` gives that galaxy 0.24 of the disc's stars.
`bound` on all particles adds such patches to lighter satellites too, once with 0.34 for a true 0.1.

**The cause.** The stars that move with the satellite bind each other in its frame, and the test for a patch judges only the whole result.

**What was tried.** [A disc is no longer offered to a smaller satellite](../closed/satellite-took-a-patch-of-a-disc.md). A rule for all offers needs a true test of whether one system orbits another, which the tracker lacks. That was not built.

**The test.** `tests/known_issues/test_satellite_takes_a_patch.py`, which is expected to fail.
