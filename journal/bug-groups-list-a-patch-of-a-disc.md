# `groups` sometimes lists a patch of a cold disc (open)

**Found by.** An independent tester of the fixes (a model).

**How it shows.** Six catalogues of a smooth `galaxy:n=5e4,star_fraction=0.9` have one group of 60 particles, which is gone two steps later. Release 0.6 lists nine. Other discs gave groups of 74 and 109.

**The cause.** By its energy, a patch of a cold disc holds itself together. `stands_out` compares it with other places on its orbit, and allows for two standard deviations, which a few of hundreds of patches exceed.

**Why it is open.** No fix was tried. The test counts the one or two dozen particles in a group's core, so allowing for more noise would also drop true satellites of 100 particles, which are promised. It needs another sign, such as lasting through several steps.

**The test.** `tests/known_issues/test_patch_of_a_disc.py`.
