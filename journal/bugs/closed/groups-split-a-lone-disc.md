# `groups` split a lone disc, or left much of it out

**Found by.** An independent tester of the fixes (a model). Release 0.6 is worse.

**How it showed.** A rotating Kuzmin disc of 4,000 particles, with no halo, is wholly bound. In 8 of 25 such discs `groups` gave two halves, or left 20 to 30% in no group.

**The cause.** Several isotropic models fit a rotating disc better than one, so patches grow at the expense of the disc's own model. Three rules were missing.

- When the patches were dropped at last, nothing fitted the disc again. Its cut-down model then claimed only part of it.
- The test of contrast was skipped unless a heavier model had some density at the lighter one's centre. But each piece of a disc ends where the next begins.
- A model that had come to rest in a clump stayed there, even when its measurement showed the nucleus elsewhere.

**The fix.** A model is fitted again when the rivals that have gone had 3% of its mass together, also after the measurement. So is one without ancestors whose core misses its measured nucleus.
A model that is bound to a heavier one needs a valley between them, wherever that one ends. The valley may show in phase space or in space.

**The result.** Of 54 discs of 1,000 to 20,000 particles, 3 were split and 10 more were over 5% too light, by up to 43%. Now none is split. Three are still 6 to 8% too light, and they have 1,000 or 2,000 particles.
We developed the rules on these discs. The test's ten played no part.

**What failed.** With the valley in phase space alone, four of 18 pairs of discs lost their second disc. One that spins the way that it orbits fills the window beside it by itself.
All 18 are now two groups. But where the discs overlap in one plane, two or three scale lengths apart, the lighter one can be up to 31% too light.

**The tests.** The first two in `tests/cluster/test_lone_discs_and_passers.py`.

**The cost.** A catalogue with such a disc is measured up to four times. A satellite beyond its host's particles takes one more scan in its first and last fit.
