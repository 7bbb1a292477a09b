# `groups` misses the stars that only several black holes together hold (open)

**Found by.** The author of [the fix for close black holes](bugs/groups-missed-close-black-holes.md) (a model).

**How it shows.** Three equal black holes circle within a cloud of 5,000 light or massless stars with a scale of 3. In nine scenes for each radius of their orbit, `groups` had so many fewer particles than `bound`:

| Radius | Missing |
|---|---|
| 1 and 2 | Under 0.1% |
| 3 | Up to 5% |
| 5 | 4 to 6%, and 15% in one scene, in which each hole was a group |
| 10 | Up to 11% |

At the radius 30, one scene with massless stars had no group.

**What is fixed.** At the radius 2, a third of the stars or all of them could be missing. Each hole's own model is deeper than the common one, so it was fitted first, and left the common one without its mass.
Now it waits (`is_compact_part_of`). `test_close_black_holes_hold_their_stars_together` has that case. Our first version decided this pair by pair, and in one scene no model was left.

**The likely cause of the rest.** A group's model is spherical about one centre. That fits neither a single hole nor all three, if their orbit is wider than the cloud.

**What else was tried.** Wider seeds and a common frame mended the radii up to 1. Fitting the model again about its measured nucleus, which is one of the holes, lost up to 12% more. So a corrected catalogue is taken only if it holds no fewer particles.

**What a user can do.** Use `bound`.

**The test.** `tests/known_issues/test_systems_that_are_missed.py`, with the radius 10.
