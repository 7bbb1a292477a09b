# Forces that cancel missed their accuracy

**Found by.** An independent review of 951aeee.

**How it showed.** An independent review found up to 1.3 times the allowed error in a thick shell and in a zoom region. A
zoom region inside a thousand times its mass of heavy particles then gave 1.9 times.

**Cause.** The tolerance of one interaction is a share of the net field. Where pulls cancel, many more sources are each
allowed that much error, and their errors add up.

**Fix.** In physics version 6 the tolerance also shrinks with the sum of the pulls over the net field. A finer tolerance
at the top of the tree alone did not help: a tenth of it left 1.7 times. The term fades out in small runs, which have a
wider margin already, so runs of up to 4,500 particles keep the bits of version 5.

These are the worst errors for 250,000 particles at accuracies from 1e-2 to 3e-5, as shares of their limits.

| Input | Median, version 5 | Version 6 | 99%, version 5 | Version 6 |
|---|---|---|---|---|
| Thick shell | 0.52 | 0.44 | 1.16 | 0.89 |
| Zoom region on a lattice | 1.14 | 0.51 | 0.80 | 0.28 |
| Zoom region in 1,000 times its mass | 1.93 | 0.61 | 1.25 | 0.40 |
| Uniform sphere with a wide softening | 0.91 | 0.57 | 0.94 | 0.61 |

**Test.** `test_pulls_that_cancel` in `tests/cli/test_applied_forces.py`.

**Cost.** The forces take longer: about 40% for that zoom region. The merger's median error fell from 0.57 to 0.41 of its
limit, which by [earlier measurements](../../decisions/physics-versions.md) costs about a tenth more time. That was not measured, since
the machine was too busy. The tables in `docs/performance.md`, and most in `docs/validation.md`, are still those of older versions.
[Stronger cancellation needed another fix](forces-that-all-but-vanish.md).
