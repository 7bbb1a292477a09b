# A stripped group can leave the list and come back

**Found by.** An independent tester (a model).

**How it shows.** Three Plummer spheres have galaxy numbers, the masses 1, 0.2 and 0.02, and the scales 1, 0.5 and 0.1. The third orbits the second, and both sink into the first.
P280 said that a group keeps its ID until it dissolves or merges into a heavier one. These are the satellites that `groups` listed in one run, whose steps were one unit of time apart:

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

**The third cause.** In the first seed of the three spheres, the second was still missing in steps 26, 30 and 31, and the third then had its mass. We guessed that it had dissolved, but it held 340 to 500 particles there, and the third under 100.
The third had taken its place by the rule for torn-up hosts. That compared what the satellite binds, with its own particles, against what the host binds without them, so a nucleus won by chance. Now only a host whose core has dispersed can lose its place.

**What remains.** In 24 seeds of 35 steps each, the second came back in five before, and in three now. The third does in four, as before. In every case that we traced, the group had not merged: it was not self-bound in that step, as when a tide had raised the speeds in its core by a third.
That is true of the step, and a catalogue that depends on two steps cannot know what comes next. Unbinding a host with the gravity of its nucleus would not help: it would then live until it merges into the main host, and that verdict wavers in four of the 24.
So `groups` now says which systems are absent, whether they have merged, and who was offered their particles. P280 no longer says that dissolving is final.

That explains the holes in a group's history, but does not close them, and its heir's mass can still jump meanwhile. So the bug stays open.

**The tests** are in `tests/cluster/test_merged_groups.py`. None of them is expected to fail.
