# `groups` divides overlapping systems without labels only roughly (open)

**Found by.** The author of [tracked systems](tracked-systems.md), and its reviewer (both models).

**How it shows.** Two discs with the masses 1 and 0.8 overlap in the step `since`, and their IDs number no galaxies. The lighter gets a quarter of the heavier, and so becomes group 1. Release 0.7 had both within 20%.
A compact satellite at rest in a flat core is up to 9.2% too heavy, where 0.7 was within 5%.

**The cause.** A clump takes everything below one energy, so it gets all of its host's particles that lie as deep in its well as its own outer ones do.

**What was tried.** Giving up as much mass at the edge as the control holds mended the discs and most satellites. But what it gave up was often the clump's own, and then in no group: 7% of two merging galaxies.

**Is a fix left to try?** Yes: deciding each particle by its energies in both systems, and offering a clump what its host does not bind in the step `since`.

**What a user can do.** Name one system's IDs in `sources`, or give a step in which they stand apart as `since`.

**The test.** `tests/known_issues/test_overlapping_clumps.py`.
