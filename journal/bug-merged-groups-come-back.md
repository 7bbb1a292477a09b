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

**The cause.** `coincide` in `src/dynamics/systems/cores.cpp` judges each step by itself. Two systems have merged when their cores coincide in place and velocity, which a sinking nucleus does now and then before it settles.
Which of the two is the heavier is decided anew too.

**What was tried.** No fix yet. One would need a memory of earlier steps, or never merge a denser core that is still self-bound. To follow the nucleus, select its galaxy or its IDs in `bound` or `centres`.

**The test.** `tests/known_issues/test_satellites_in_a_core.py` has it.
