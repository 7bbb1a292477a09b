# Systems that overlap and have no labels are divided roughly (open)

**Found by.** Independent testers (models), and the author of [tracked systems](../../decisions/tracked-systems.md#dividing-systems-that-overlap).

**How it shows.** Of 60 pairs of tilted discs 2.5 scales apart, one was a single group, and two had a disc that was 15% too light. `centres` gives such a disc a velocity that is off by about a tenth of its rotation.
Satellites that begin within a live host take some of its particles into their sources. [The benchmark](../../../docs/concepts/validation.md#stripped-satellites) has the errors of their masses, which reach 79%. In its seed 506, over a quarter of the host was a second group. The mends of 0.9 changed none of these first steps.

**The cause.** Where two systems share a region of place and velocity, a particle's coordinates do not say whose it is. So no rule can be exact there. And a disc that is hardly a peak may not be tried at all.

**What was tried.** Trying 32 faint peaks in place of two divided the pair that had been one group. It left a light disc as it was, and [gave smooth discs false satellites](satellites-without-a-peak.md). The entry on tracked systems has six rules for the division, with their errors.

**The test** is the last of `tests/known_issues/test_systems_without_labels.py`.
