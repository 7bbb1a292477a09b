# Forces missed their accuracy in thin discs

**Found by.** An independent tester of the physics (a model).

**How it showed.** With physics version 10, `galaxy:n=2.5e5,star_fraction=0.9,disc_height=0.1` had errors of 1.2e-3 at the median and 8.9e-3 at the 99th percentile. The limits are 1e-3 and 5e-3.

**The cause.** Version 10 spent the margin that round systems have, in two ways: by [a wider angle and more tolerance for sparse leaves](../../decisions/shortcuts-for-large-runs.md), and by leaving ordinary pulls out of the guard against cancellation.
Taking back either one still missed, with 5.6e-3 and 5.8e-3. We think that a disc has no such margin because its sources lie in one plane, so that their errors add up.

**A wrong guess.** Taking back both gave the errors of version 9, which we took to be sound. But in a tilted disc that is thinner than its softening, version 9 misses the median too, by a tenth.

**The fix.** Version 11 takes back both, and lowers the tolerance within the buckets from 1.2e-3 to 7e-4. It keeps the rough pair kernels and the shared second walks, which did not show in the errors.

These are the median and the 99th percentile in 1e-3, against direct sums on 8,000 particles. The inputs have 210,000 to 400,000 particles. Only the first two rows had a part in choosing the constants.

| Input | Version 10 | Version 11 |
|---|---|---|
| The galaxy above | 1.19, 8.9 | 0.52, 2.3 |
| A tilted disc of height 0.05, with a softening of 0.6 | 1.54, 4.4 | 0.77, 2.1 |
| A disc of height 0.005 in 200 times its mass, with a softening of 0.005 | 1.51, 6.0 | 0.50, 1.4 |
| The same with a softening of 0.4 | 1.39, 3.8 | 0.53, 1.3 |
| A heavy disc of height 0.1, with a softening of 1 | 1.13, 4.2 | 0.56, 1.8 |
| A light, tilted ring of height 0.02, with a softening of 0.15 | 2.01, 6.0 | 0.82, 2.4 |
| Another seed of the galaxy, after 60 Myr | 1.15, 7.3 | 0.49, 2.2 |
| A tilted galaxy with no bulge and a softening of 0.2, after 120 Myr | 1.25, 4.4 | 0.56, 1.7 |

The tolerance is still an estimate and no bound, so a thinner and lighter ring may come nearer to the limit.

**The cost.** A step of `evolve --threads 1` took 1.08 times as long as with version 10 for `merger:n=2e6`, and 1.18 times for the galaxy above with 500,000 particles.
Each is the fastest of four steps, measured once on a very busy machine. The errors of ordinary inputs have halved.
On a quiet machine, [all the fixes together](../../trials/cost-of-the-fixes-to-0-6.md) made that step of `merger` take 1.38 times as long, so these figures may be too low.

**The test.** `tests/cli/test_thin_discs.py`, all four of whose cases fail with release 0.6. `bench/accuracy.py` has the new workload `thin_disc`.
