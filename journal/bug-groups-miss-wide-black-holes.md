# `groups` misses the stars that only several black holes together hold (open)

**Found by.** The author of [the fix for close black holes](bugs/groups-missed-close-black-holes.md) (a model).

**How it shows.** Three equal black holes circle at the radius 2, within a cloud of 5,000 light stars with a scale of 3. `bound` keeps all 5,003 particles.
`groups` lists two of the holes, with about 1,800 stars each. If the stars are massless, it lists nothing.

**The likely cause.** A group's model is spherical about one centre. That fits neither a single hole nor all three, if their orbit is about as wide as the cloud.

**What was tried.** Wider seeds and a common frame mended the radii up to 1, but not this one.

**What a user can do.** Use `bound`.

**The test.** `tests/known_issues/test_systems_that_are_missed.py`.
