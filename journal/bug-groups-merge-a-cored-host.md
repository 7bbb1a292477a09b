# `groups` can merge a cored host into its dense satellite (open)

**Found by.** An independent tester (a model).

**How it shows.** A satellite circles in a Plummer sphere of 4,000 particles, with the mass 1 and the scale 3. `groups` lists one group, at the satellite's centre, and a fifth of the particles or more can be in none.

| The satellite's mass | Its scale | Its distance | Wrong scenes |
|---|---|---|---|
| 0.3 | 0.35 | 3 | 5 of 6 |
| 0.15 | 0.1 | 1.7 | 1 of 6 |
| 0.15 | 0.1 | 1 | 2 of 4 |
| 0.2 | 0.3 | 4 | 2 of 4 |
| A black hole of 0.05, with stars of 0.03 | 0.2 | 2 | 3 of 3 |

The last three rows were measured before [the latest change to the fits](bugs/compact-satellite-took-its-host.md).

**The cause.** In the first round, no model has a rival. So the host's seeds take in the satellite, and their centres move to it, since it is far denser. If such a model has the deepest potential, it stands, and the satellite's own seeds are dropped as its duplicates. Logs of the fits show this for the first row. In the second, a seed of the satellite grew into the host instead, while all of the host's slid onto it.

**What was tried.** We undid a first fit that had left its seed's core, if it ended at the place of another that had stayed in its own. That mended one of two wrong scenes of the first row, and not the one of the second, so we left it out. A cure needs a centre for the host that a dense clump cannot draw away.

**What a user can do.** Use `bound` on each system's own particles, selected by `galaxy` or by their IDs.

**The test.** `tests/known_issues/test_systems_that_are_missed.py`, with the first row.
