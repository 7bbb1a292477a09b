# `groups` divided overlapping systems without labels only roughly

**Found by.** The author of [tracked systems](../../decisions/tracked-systems.md), and its reviewer (both models).

**How it showed.** Two discs with the masses 1 and 0.8 overlap in the step `since`, and their IDs number no galaxies. The lighter got a quarter of the heavier, and so became group 1. Release 0.7 had both within 20%.
A compact satellite at rest in a flat core was up to 9.2% too heavy, where 0.7 was within 5%. On four other seeds the discs fared far worse: the place between them passed for a host without a peak, and each disc for its small satellite.

**The cause.** A clump took everything below one energy, so it got all of its host's particles that lay as deep in its well as its own outer ones. That energy came from one control, and was noisy.

**The fix.** Particles are ranked by their energies in both systems, five controls set the limit, and a host without a peak counts only if the peaks cannot do without it. [The design's entry](../../decisions/tracked-systems.md#dividing-systems-that-overlap) has the trials.

**The tests.** `tests/cluster/test_lone_discs_and_passers.py` and `test_groups.py`, with the limits of release 0.7.
