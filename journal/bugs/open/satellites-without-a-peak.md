# A satellite without a label is missed unless it is a peak of density (open)

**Found by.** The author of [tracked systems](../../decisions/tracked-systems.md) (a model). Release 0.7 found more of these.

**How it shows.** `groups` and `centres` miss a diffuse satellite that is only a shoulder on its host's slope, unless it is a galaxy or is named in `sources`. Clumps below `resolution_count` are missed too, so `bound` counted a swarm of escaping clumps of 15 particles as 7% of a system.

**The cause.** The survey sees places and no velocities, and only its two best faint peaks are put through the controls, which do see velocities.

**What was tried.** We put the best 32 through them, however faint. `groups` then found two of the three shoulders of the tests, though `centres` found none. But it listed two false satellites in one of 42 steps of smooth discs, and each such peak costs a fit. We took it out, since a smooth galaxy must be one group.
A cure needs a survey in place and velocity, as release 0.7 had, which took 5 to 8 s and had six wrong answers of its own.

**The tests** are the first two of `tests/known_issues/test_systems_without_labels.py`. They are the cases that release 0.7 passed without `sources`.
