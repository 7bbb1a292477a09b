# The potentials of millions of particles take minutes (open)

**Found by.** An independent tester (a model) of [the fix that made them accurate](bugs/many-potentials-ignored-the-accuracy.md).

**How it shows.** `fields=potential` for three million particles takes one to three minutes on three crowded cores. Release 0.6 gave rougher values in 4 s.

**The cause.** Each batch of 200,000 particles joins each slice as tracers, for a force pass of its own. So the cost grows as the particles times the slices.

**What was tried.** Each pass now walks only the buckets that hold the batch. In one run of each, side by side on a busy machine, that took 62 s against 65 s. We have not profiled the rest.

**What is left to do.** A linear cost needs one pass among the holders, whose results they keep until they are fetched.

**The test.** None.
