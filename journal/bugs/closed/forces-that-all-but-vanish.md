# Forces that all but cancel missed their accuracy

**Found by.** An independent tester of the fixes to physics and files.

**How it showed.** Inside a thin shell, the pulls on a light particle are over 50 times their sum. The error there was
up to five times its limit. Particles on a line missed it as well.

**Cause.** The errors are shares of the single pulls, and [the tolerance of version 6](forces-that-cancel.md) bounds only one of
their three sources. The fast pair force errs by up to 1e-4 of each pull, and sums in single precision err as well. The tolerance
also rests on a rough estimate of the field, which cannot see that the pulls will cancel to a hundredth.

**Fix.** Physics version 7 checks the result instead of trusting the estimate. A leaf whose pulls turn out to be over 12 times its
acceleration walks the tree again alone, with the exact pair force and sums in double precision. It refines the tolerance until its
accelerations no longer change ([the method](../../../docs/internals/gravity.md#the-walk)). The second walk fetches cells and is audited like the first.

An earlier trial used the exact pair force and a finer tolerance everywhere. It did not cure the finest settings, and made every run slower.

These are the median and the 99th percentile, as shares of their limits, for 600 or 1,000 particles against direct summation. The times are
CPU seconds for the whole command, once each on a busy machine.

| Input | Accuracy | Version 6 | Version 7 | Time, version 6 | Version 7 |
|---|---|---|---|---|---|
| 30,000 light particles in a shell | 3e-4 | 1.34, 1.49 | 0.27, 0.19 | 0.2 | 1.1 |
| 250,000 particles on a line | 3e-4 | 0.44, 3.42 | 0.36, 0.89 | 0.3 | 0.5 |
| A thick shell | 1e-3 | 0.40, 1.07 | 0.38, 0.71 | 0.3 | 0.6 |
| A zoom region in 1,000 times its mass | 1e-3 | 0.69, 0.39 | 0.42, 0.19 | 0.5 | 4.1 |
| A merger of four million | 1e-3 | | 198 particles differ | 3.3 | 3.2 |

**Test.** `tests/cli/test_forces_that_all_but_vanish.py`, whose four cases fail with version 6. `GivesTheSameBitsAndPassesAuditsWherePullsCancel`
shows that the second walk depends neither on the cuts nor on the CPU.

**Cost.** New runs have other digests. Runs of older versions keep their bits, and so this bug, until they are branched with
`--physics-version 7`. Where most particles need the second walk, the forces take 5 to 25 times as long. That includes zoom regions
that version 6 got right. For a merger of 24 million particles on 600 simulated servers, the servers exchanged 4% more bytes of cells,
and the busiest of them twice as many messages.

**What came next.** [Stronger cancellation still](forces-below-the-rounding.md) needed doubles throughout.
