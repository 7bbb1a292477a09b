# `centres` can list a galaxy twice (open)

**Found by.** A tester of [tracked systems](tracked-systems.md) (a model).

**How it shows.** In 1 step of 25, `centres?count=3` of two numbered galaxies lists the host twice, 0.013 apart with radii of 2. It does not without galaxy numbers.

**The likely cause.** A galaxy that is added for being diffuse is not matched to its own peak.

**Is a fix left to try?** Yes: dropping an added centre that lies within a peak of the same galaxy.

**What a user can do.** Ask for each with `galaxy`.

**The test.** `tests/known_issues/test_tracked_systems.py`.
