# `groups` cut a galaxy in two, or gave it to its partner

**Found by.** The author of the fix for [the runaway loss](unbinding-ran-away.md) (a model), in 2 of 93 steps of three small mergers.

**How it showed.** A galaxy of the mass 43 was listed as two groups of 21 and 13. In another merger, two galaxies that lay 83 kpc apart were one group.
A fourth merger then showed more: between its second passage and its end, the two IDs were swapped or lost in half of the steps.

**The causes.** In the first case, the galaxy's model had come to rest on a clump of its disc, so its nucleus grew a model of its own.
In the second, a small model explained the nucleus of a large one. Each then left the particles to the other, and both dissolved. Such a clash was undone only between models of comparable mass.
In the third, an ID went by a model's whole mass, and either model may have most of a shared halo.

**The fix.** Each round of a fit also shrinks a sphere from twice the core's radius, and moves there if that place is clearly denser. A clash is undone whatever the masses. A seed waits for a deeper one even if that must wait itself.
A model takes the ID of its most bound particles, if the group that most of its mass came from has its nucleus in another model.

**The tests.** The last two of `tests/cluster/test_masses_in_a_merger.py`.

**The cost.** Fourteen more passes over a model's members in each round of its fit.

**What failed.** The two changes to the clashes alone left the nucleus a group of 298 particles.
