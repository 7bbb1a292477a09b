# Forces missed their accuracy in satellites in a strong field

*Replaced* by [a bound of the error](../../decisions/bounded-force-errors.md). "Version 12" below is the unreleased walk that became version 13.

**Found by.** A survey of 28 inputs with 1 to 48 million particles, for [a looser walk](../../decisions/the-cpu-of-a-large-pool.md). Version 12 had not been checked above two million. The fault was never released.

**How it showed.** In a halo made of Hernquist satellites with 5,000 particles each, the 99th percentile of the error rose with their number: 1.5e-3 with a million particles, 4.5e-3 with 16 million and 5.5e-3 with 48 million. The limit is 5e-3, and version 11 had 2.5e-3.
The number only set the host's field. With one far mass in place of the host, 400,000 particles had 7.2e-3.

**The cause.** Where the host's field is the larger, it sets the tolerance, and a leaf on the outskirts of a satellite sees the cusp as many small cells in one direction. Their errors have one sign.
Older versions count such a small source as eight times heavier. Version 12 had dropped that weight within the buckets, since no input of its surveys needed it.

**The fix.** The weight is back. It costs two operations in a test of 21, and only makes the walk refuse more. The multipoles of large runs now fuse a tenth of their operations, which pays for it.

| The test of a small source, in the worst of twelve such inputs | 99% | Work, from counts |
|---|---|---|
| No weight | 7.2e-3 | 1 |
| The target's radius counts 1.2 times and the source's spread 0.6 times, which costs no operation | 4.9e-3 | 1.00 |
| The same with 1.4 and 0.3 | 3.5e-3 | 1.00 |
| A weight of 8 (chosen) | 2.8e-3 | 1.00 to 1.02 |

The free forms also loosen the test of large flat sources, on which thin discs depend.

**Wrong guesses.** Tighter tolerances above the buckets, above the leaves, or for the octupole each changed the 99th percentile by 2% at most. An angle of 0.8 lowered it by a tenth.

**The test.** `Accuracy.HoldsInALargeRunOfSatellitesInAStrongField`.
Without the fix, its 99th percentile is 7.7e-3.

**A second fault showed with it.** In `HoldsInALargeRunOfCompactClumps`, one potential had been off by just under its limit of 5e-3, and was now just over. The lean kernels' potential is right only on average, and that leaf held parts of two clumps.
A leaf now sums its pairs again with the fast kernel if the lean ones gave over 6% of any potential. The worst error there fell to 1.9e-3. That costs nothing on `merger` with two million particles, 0.7% with 220,000, and 7% in a soft disc of 250,000.
