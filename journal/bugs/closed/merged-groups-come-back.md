# A stripped group left the list, and its nucleus had its mass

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

**The fourth cause.** In 24 seeds the second sphere still left and came back, and `groups` gained `absent_ids` to say why. We took that for a property of the step, and had looked only at the IDs. The masses showed otherwise.
A host was unbound without the gravity of its nucleus. Once that held it, the loss ran away to nothing, the host counted as the lighter, and its particles were offered to the nucleus. Or they went to the main host, by a rough test of whose tide was stronger.
So the third sphere's mass doubled and halved from step to step. These are the counts in the seed 8:

| Step | 25 | 26 | 27 | 28 | 29 | 30 | 31 | 32 | 33 | 34 | 35 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| The second, before | 393 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| The third, before | 272 | 542 | 534 | 545 | 239 | 242 | 522 | 502 | 233 | 210 | 481 |
| The second, now | 393 | 394 | 303 | 318 | 384 | 335 | 284 | 267 | 303 | 339 | 264 |
| The third, now | 272 | 251 | 232 | 273 | 239 | 242 | 220 | 238 | 233 | 210 | 229 |

**The fix.** A far denser satellite that binds any of the particles of a heavier source's core is embedded in that system, and so is any that does so after that core has dispersed. It stays the satellite whatever they weigh.
If the host by itself holds less than it, or has lost its core, the host is unbound again with the satellite's potential.
So what the two hold together has one owner in every step. This replaces the rule by which a satellite took the place of a torn-up host, and that rule's tests still pass.

| Rule, in 24 seeds and the steps 14 to 35 | Seeds in which the third gains the second's particles | In which the second is unbound, and then listed again |
|---|---|---|
| Each source alone | 22 | 3 |
| The gravity of a satellite that is bound to a living host, and within its half-mass radius (0b500ca6) | 14 | 11 |
| The gravity of any satellite that binds part of its core (c9e97d7c) | 0 | 0 |
| **That only for an embedded satellite, and a host that needs it** | 0 | 0 |

The second rule went by the host's tracked core, which the nucleus heats and scatters, so it failed in the very steps in which it was needed.
The third gave the smoothest histories, but made one of two like galaxies 20% heavier while they merged, and failed three tests of ordinary encounters. With the last, a host's mass can rise by up to two thirds in the step in which it first needs its nucleus.

**What is a property of the step.** Two verdicts can still change back, and P280 does not call them final.

- *Not self-bound.* A tide can raise a small remnant's speeds for a while. In the seed 23, the third sphere goes from 27 particles to 71 and to 30, which crosses the default `min_count` twice. Each figure is what its own gravity holds then.
- *Merged.* In the seeds 4, 14 and 15, the second sphere's core lies within the main host's, parts from it again for a step or two, and is listed then. The particles really do that. We took the 128 most bound of each sphere from the snapshots, in NumPy, and computed the measure of `orbit_within`. In the seed 4 it was 1.48, 0.80, 0.71, 0.70, 1.26, 0.80, 1.02 and 0.44.
  No other limit ends that: 0.5, 1, 1.5, 2, 3, 4 and 6 were crossed back in 5, 2, 2, 1, 2, 0 and 2 seeds.

| Way to make them final | Why not |
|---|---|
| Remember the verdicts of earlier steps | A pool keeps few steps, so an answer would depend on which of them are still stored |
| List an unbound system with the mass 0 | It is then the merger that wavers: before the fix, an absent second sphere went from "merged" back to "unbound" in the seeds 4, 8, 14 and 15. `absent_ids` has those rows already, and a program that counts `ids` would count dead satellites |
| Never merge a system that has a nucleus | Two galaxies would stay two for ever if one had a star cluster |

**The tests** are in `tests/cluster/test_merged_groups.py`. `test_a_host_keeps_what_it_and_its_nucleus_hold_together` fails without the fix.
