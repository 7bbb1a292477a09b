# `groups` misses the stars that only several black holes together hold

**Found by.** The author of [the fix for close black holes](groups-missed-close-black-holes.md) (a model).

**How it shows.** Three equal black holes circle within a cloud of 5,000 light or massless stars with a scale of 3. In nine scenes for each radius of their orbit, `groups` at first had so many fewer particles than `bound`:

| Radius | Missing |
|---|---|
| 1 and 2 | Under 0.1% |
| 3 | Up to 5% |
| 5 | 4 to 6%, and 15% in one scene, in which each hole was a group |
| 10 | Up to 11% |

At the radius 30, one scene with massless stars had no group.

**A first fix.** At the radius 2, a third of the stars or all of them could be missing. Each hole's own model is deeper than the common one, so it was fitted first, and left the common one without its mass.
Now it waits (`is_compact_part_of`). `test_close_black_holes_hold_their_stars_together` has that case. Our first version decided this pair by pair, and in one scene no model was left.

A model is spherical about one hole, so it was too shallow at the others. If a group's measurement shows heavy bodies outside its core, the model may now hold all that is bound near them, and it is measured again.
At the radii 5 and 10, 23 of 24 scenes now miss under 1%. In the other, each hole is still a group, and 15% are in none.

**What stayed open.** That scene, and the radius 30, which is ten times the cloud's scale. There 11 of 12 scenes miss over half of the stars, with or without that change, and five have no group.

**The likely cause of the rest.** No seed and no model then has all the holes.

**What else was tried.** Wider seeds and a common frame mended the radii up to 1. Fitting the model again about its measured nucleus, which is one of the holes, lost up to 12% more. So a corrected catalogue is taken only if it holds no fewer particles.

**The fix.** [Systems are now tracked](../../decisions/tracked-systems.md). The heaviest system gets all particles that no clump has, and they are unbound in their true potential, with no spherical model. Where a few bodies have most of the mass, a clump must stand out against a control that is turned about their centre of mass.

**The test.** `test_the_tracers_of_black_holes_on_a_wide_orbit_are_in_groups`.
