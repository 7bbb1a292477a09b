# Potentials of over 200,000 particles ignored the run's accuracy

**Found by.** A review of the known limits. An independent tester of suspected bugs (a model) reproduced it.

**How it showed.** With 210,000 particles and `--accuracy 1e-5`, `fields=potential` was off by 2e-4 at the median, with no mark. With 190,000 of the same particles it was off by 2e-7.

**The cause.** A cutout that did not fit in memory took its potentials from [the smooth model of the mass](../../decisions/energy-and-the-sky.md), whose error does not depend on the run's accuracy.

**The fix.** Such a cutout now asks the servers for the potentials of up to 200,000 particles at a time, as a small one does, and keeps them in its file. The smooth model serves only the quantities `potential` and `energy`.

**The cost.** Each batch costs every server up to about a force pass, so the potentials of millions of particles are slow. We did not measure that on a large pool. `driftwell evolve --steps 0 --forces` on an export gives them all in one pass.

**The test.** `tests/cluster/test_potentials_of_many_particles.py` compares them with direct sums.

**What failed.** An independent tester of this fix (a model) measured 182 s for three million particles on three crowded cores, against 4 s in 0.6. Python hung up on any answer that took over 120 s, and so never got it.
It now waits for potentials for as long as the server shows signs of life (`test_potentials_are_waited_for` in `tests/python/test_what_is_asked.py`). A batch now walks only the buckets that hold its particles, with the same bits (`ChosenForces.HaveTheBitsOfAWholePass`).
That gained little, and [the cost needed a fix of its own](many-potentials-are-slow.md).
