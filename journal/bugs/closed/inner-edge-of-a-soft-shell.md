# Forces missed their accuracy at the inner edge of a soft shell

**Found by.** A survey of 45 discs, rings, shells, streams and models, with every particle compared to a walk at an accuracy of 4e-5.

**How it showed.** In five heavy shells of 210,000 to 600,000 particles, about as thick as their softening, the innermost 1% had errors of 1.06e-2 to 1.55e-2 at the 99th percentile. The limit is 1e-2. With 190,000 particles the error was under a third of that.

**The cause.** Where pulls cancel, the leaves of a large run [share one second walk](../../decisions/weak-fields-in-large-runs.md). Its tolerance was a fixed share of the field, and nothing checked that the result had settled. But the errors add up over all the pulls, which are hundreds of times the field there.

**Wrong guesses.** Sending more leaves on a second walk, from 5 or 4 times the field in place of 8, left four of the five errors as they were. So did exact pair kernels, and dropping the exemption for nuclei.

**The fix.** Version 12 multiplies that tolerance by the root of the field over the pulls. Smaller runs keep the forces of version 11.

| Factor, with r the field over the pulls | Worst share of a limit | Work on those shells, from counts |
|---|---|---|
| None | 1.55 | 1 |
| The root of 8 r | 1.31 | 1.05 to 1.15 |
| 8 r | 1.07 | 1.13 to 1.37 |
| The root of 2 r | 0.77 | 1.14 to 1.38 |
| 2 r | 0.48 | 1.36 to 1.91 |
| The root of r (chosen) | 0.70 | 1.21 to 1.51 |

It adds 0.5% to the work on `merger` with two million particles, and 17% on a cold sphere of 220,000.

**The test.** The second case of `tests/cli/test_shells_rings_and_streams.py` fails with release 0.7.
