# A group that has merged can come back, and the pair's ID can flip (open)

**Found by.** An independent tester (a model).

**How it shows.** Three Plummer spheres have galaxy numbers, the masses 1, 0.2 and 0.02, and the scales 1, 0.5 and 0.1. The third orbits the second, and both sink into the first.
P280 says that a group keeps its ID until it dissolves or merges into a heavier one. These are the satellites that `groups` listed in one run, whose steps were one unit of time apart:

| Step | 16 | 17 | 18 | 19 to 21 | 22, 23 | 24 | 25 | 26, 27 | 28, 29 | 30, 31 | 32 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| IDs | 2, 3 | 2 | 2, 3 | 2 | 2, 3 | 3 | 2 | 3 | 2, 3 | 3 | 2, 3 |

So a history of one group has holes, and the dense nucleus goes by either ID. In each of three seeds, a group came back after it had left the list.
None did when the third sphere began on the far side of the host.
Two spheres are enough for a group to come back, if the dense one begins within 0.2 of the other's centre. That showed in four of six draws, and the test has one of those.

**The cause.** `coincide` in `src/dynamics/systems/cores.cpp` judged each step by itself. Two systems have merged when their cores coincide in place and velocity, which a sinking nucleus does now and then before it settles.
Which of the two is the heavier is decided anew too.

**What is mended.** Two rules in `query/groups/tracking.cpp` go by what changes slowly.

- A satellite that was four times as dense as its host in the step `since`, did not coincide with it there, and still has the sharper core, stays a group. That alone kept both IDs in all steps of four dense pairs, and ended the returns in two of the three seeds above. But two of four pairs of like spheres still came back.
- Two cores have also merged once their orbit about each other is smaller than the wider core, in place and velocity together. That does not depend on the orbit's phase, and is reached while they still sink quickly. Each of seven pairs of like spheres then merged once and for good.

Both are still limits on noisy figures, so a pair that lingers at one can cross it twice.

**What is left.** In the first seed of the three spheres, the second is missing in steps 26, 30 and 31, and the third then has its mass. We guess that what is left of the second is bound only with the third's help, so that it dissolves in some steps.
Our first guess was that the third took its host's place by merging, but forbidding that changed nothing. To follow either, select its galaxy or its IDs in `bound` or `centres`.

**The tests.** `tests/cluster/test_merged_groups.py` has what is mended, and `tests/known_issues/test_satellites_in_a_core.py` what is left.
