# Forces that all but cancel miss their accuracy (open)

**Found by.** An independent tester of the fixes to physics and files.

**How it shows.** Inside a thin shell, the pulls on a light particle are over 50 times their sum. The error there is
up to several times its limit. The tester also found 1.15 times the limit in a zoom region within 10,000 times its mass.

**Cause.** The errors are shares of the single pulls, and [the tolerance of version 6](bug-forces-that-cancel.md) bounds only one of
their three sources. The fast pair force errs by up to 1e-4 of each pull. Sums in single precision err as well, and more so as a
finer tolerance adds more terms.

**What was tried.** These are the median and the 99th percentile, as shares of their limits. The trial used the exact pair
force everywhere, and five times the term for pulls that cancel.

| Inside a shell | Accuracy | Version 6 | The trial |
|---|---|---|---|
| 30,000 light particles | 3e-4 | 1.25, 1.52 | 0.24, 0.10 |
| 150,000 tracers | 1e-3 | 1.77, 3.81 | 0.37, 0.95 |
| 150,000 tracers | 1e-4 | 0.93, 1.84 | 1.17, 2.80 |
| 150,000 tracers | 3e-5 | 3.60, 9.44 | 3.42, 5.34 |

So the trial cures the coarser settings and not the finer ones. It made the merger 1.7 times slower and a zoom region 4.5 times, and
it would need a new physics version. Exact roots for the cells alone did not cure the first row. A lower floor under the tolerance made
the 150,000 tracers up to four times worse at 3e-4. A whole fix needs sums in double precision, and even those cannot bound the
relative error of a force that symmetry makes zero.

**Test.** `tests/known_issues/test_forces_that_all_but_vanish.py`, which is expected to fail.
