# The quantities `potential` and `energy` lost the wells of two black holes

**Found by.** An independent tester of the physics (a model).

**How it showed.** In an encounter whose two holes had their own softening, `potential` was off by 5% at the 99th percentile, and by a quarter beside a hole.

**The cause.** The model of the mass has a tree for each softening, planned from a sample of the run. That sample missed the holes, so both became one wide cloud, which was too light to be split.

**The fix.** If up to 1,024 particles have a softening, each gets a leaf.

**The test.** `tests/cluster/test_potentials_beside_black_holes.py`.

**The cost.** The model has up to so many more leaves for each softening.
