# `groups` merged a cored host into its dense satellite

**Found by.** An independent tester (a model).

**How it shows.** A satellite circles in a Plummer sphere of 4,000 particles, with the mass 1 and the scale 3. `groups` lists one group, at the satellite's centre, and a fifth of the particles or more can be in none.

| The satellite's mass | Its scale | Its distance | Wrong scenes |
|---|---|---|---|
| 0.3 | 0.35 | 3 | 5 of 6 |
| 0.15 | 0.1 | 1.7 | 1 of 6 |
| 0.15 | 0.1 | 1 | 2 of 4 |
| 0.2 | 0.3 | 4 | 2 of 4 |
| A black hole of 0.05, with stars of 0.03 | 0.2 | 2 | 3 of 3 |

The last three rows were measured before [the latest change to the fits](compact-satellite-took-its-host.md).

**The cause.** In the first round, no model has a rival. So the host's seeds take in the satellite, and their centres move to it, since it is far denser. If such a model has the deepest potential, it stands, and the satellite's own seeds are dropped as its duplicates. Logs of the fits show this for the first row. In the second, a seed of the satellite grew into the host instead, while all of the host's slid onto it.

**What failed.** We undid a first fit that had left its seed's core, if it ended at the place of another that had stayed in its own. That mended one of two wrong scenes of the first row, and not the one of the second, so we left it out.

**The fix.** Each of the four heaviest models gets a second trial (`split_models`). Its nucleus is fitted alone, and then the heaviest wide seed with that rival. If the seed stays elsewhere and is the heavier, both grow.
The new catalogue is taken only if it has more groups with lasting IDs, or as many and clearly more particles. So a nucleus that swings through its own halo does not become a satellite.

**The result.** Of 42 scenes of seven kinds, 16 were wrong, and none is now. We developed the fix on those. In 42 new ones, every mass is within 5%. In 128 steps of six mergers and 64 catalogues of hosts with ten satellites, it changed no mass that we compared by more than 0.3%.

**The test.** `test_a_cored_host_and_its_heavy_satellite_are_two_groups`.

**The cost.** Up to eight more fits in a catalogue, and a second measurement if a model splits. We did not time that.
