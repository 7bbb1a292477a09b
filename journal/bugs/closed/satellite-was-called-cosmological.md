# A satellite on its orbit was refused as cosmological

**Found by.** An independent tester of the physics (a model). No release had this bug.

**How it showed.** A dwarf from a run in an external halo was submitted again with its time. It was refused at four of ten times.

**The cause.** [A sign of a cosmology](cosmological-files-without-a-header.md) assumed that nobody puts an isolated system far from the origin. Every orbit in an external potential is there, and tides make a satellite shrink at times.

**The fix.** That sign is not used in a run with an external potential.

**The test.** `test_a_satellite_that_shrinks_on_its_orbit_in_an_external_potential_needs_no_flag`.

**The cost.** In such a run, a true cutout without a header is accepted, as in release 0.6.
