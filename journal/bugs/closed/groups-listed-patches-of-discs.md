# `groups` listed patches of cold discs

**Found by.** An independent tester of the fixes (a model). Release 0.6 lists more of them.

**How it showed.** A smooth `galaxy:n=5e4,star_fraction=0.9` had a group of 60 particles, which was gone two steps later. We then found it far worse once spiral arms have formed: a dozen patches in one step, with up to 556 particles.

**The cause.** By its energy, a patch of a cold disc holds itself together. It was rejected only if there was as much elsewhere on its orbit, which is not so in an arm or a tail.

**The fix.** A group that does not descend from one of the step `since` is dropped if it has two signs together (`dynamics/groups/patches.h`). Its rivals are then measured again, and get its particles.
We chose the limits on 143 small groups of disc stars, and on the 23 weakest true satellites of six runs.

| Sign | Patches | True satellites | Limit |
|---|---|---|---|
| Its inner density, over the host's mean density within its orbit | 0.25 at the median, and 95% under 2 | 0.29 and more | 3, as at the Jacobi radius |
| Its roundness, which is 1 for a sphere and 0 for a sheet or a line | 0.3 at the median, and 95% under 0.62 | 0.77 and more | 0.7 |

**The result.** No patch is left in 18 catalogues of those discs, or in 24 of a disc with ten satellites. Nor is there one in eight catalogues of two other discs, which played no part in the choice.
The tails of a merger still have a few small groups, of up to 130 particles in our trials. They are self-bound, and either round or denser than the tide, so no test of one step can call them false.

**The test.** `test_a_cold_disc_has_no_satellites` in `tests/cluster/test_patches_and_shoulders.py`.

**The cost.** A host with patches is measured at least twice. A satellite that is a bare disc, with no part denser than its host's tide in the step `since`, is no longer listed.

**What failed.** The tide alone would drop satellites at their pericentre. Wider windows in phase space do not part the two either: patches reached contrasts of 275, and satellites had as little as 13.
