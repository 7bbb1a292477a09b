# A satellite that moves with its host's disc gets part of that disc

**Found by.** An independent tester of the fixes (a model).

**How it shows.** A satellite circles in the plane of a Kuzmin disc of 6,000 particles and the mass 1, at the disc's speed. On an inclined orbit its mass is right within 3%. Each row has six scenes.

| Its mass | Its distance | Listed over true mass, at first | Now |
|---|---|---|---|
| 0.03 | 4 | 2.7 to 4.8 | 1.2 to 1.3 |
| 0.03 | 2 | 4.5 to 6.2 | 1.4 to 1.8 |
| 0.03 | 1 | 5.6 to 11, and once three groups | 1.9 to 3.9, and once three groups |
| 0.1 | 2 | 1.9 to 3.7 | 1.3 to 1.4, and once 3.7 |

**The cause.** The host's model is spherical and isotropic, so it is far less dense in phase space than the disc. The satellite wins all the particles that it binds, and they then bind more.

**A first fix.** In the step `since`, a group now ends at its Jacobi radius if its members beyond that are flat, and there is as much mass all along its orbit (`find_skirt`). That costs a second measurement.
`test_a_satellite_in_a_disc_gets_nothing_that_the_tide_would_take` shows it. The disc's particles within that radius are bound to the satellite, and still count.

**What else was tried.** We raised the host's density to that which is counted along the orbit. That gave 1.0 to 4.6, and lost one satellite of 15. Ending every satellite at its Jacobi radius during the fits gave 1.05 to 4.5, and made the inclined ones 7% too light.

**The fix.** [Systems are now tracked](../../decisions/tracked-systems.md). A satellite with a label has only its own particles. One without is compared with the disc at another place on its orbit, and no longer with a spherical model.

**The test.** `test_a_satellite_takes_little_of_the_disc_about_it`.
