# The cost of many potentials grew as the square of their number

**Found by.** An independent tester (a model) of [the fix that made them accurate](many-potentials-ignored-the-accuracy.md).

**How it shows.** `fields=potential` for three million particles takes one to three minutes on three crowded cores. Release 0.6 gave rougher values in 4 s.

**The cause.** Each batch of 200,000 particles joins each slice as tracers, for a force pass of its own. So the cost grows as the particles times the slices.

**What was tried.** Each pass now walks only the buckets that hold the batch. In one run of each, side by side on a busy machine, that took 62 s against 65 s. We have not profiled the rest.

**The fix.** Each holder first gives an *outline* of each slice: up to 192 cells with their moments. For each group of about a thousand particles, the server that was asked computes the potential of all far slices from their outlines.
It sends the group only to the holders of the slices whose outline would miss the accuracy there (`query/answers/many_potentials.h`). We expected their number not to grow with the run, but it does, slowly. From 16 slices to 128, those near one particle of `merger` go from under 5 to 7, and at an accuracy of 1e-5 from 12 to 36. The worst error there was 0.8 of the accuracy.
Passes for potentials also make no second walks, which only accelerations need.

On six servers, `merger` took 25, 40 and 92 s with 0.75, 1.5 and 3 million particles, and the greatest of 100 errors was a fifth of the accuracy. With 1.5 million, the servers used 47 s of CPU time against 67 s before.
Those are single runs on a crowded machine, with a slightly tighter outline than the final one, and the new code was built without optimisation in part. So the cost is nearly linear but still high, and higher still at a fine accuracy. We did not measure a large pool.

A holder of release 0.6 gives no outline, and gets all particles as before. We did not build one pass among the holders, since each would have to keep its results until they are fetched, and a failure would lose them.

**The tests.** `tests/cluster/test_potentials_of_many_particles.py` compares the results with direct sums. `SliceOutline` in `src/query/holder/slice_outline_test.cpp` checks that few slices are near.
