# Pulls that cancelled inside the softening missed the accuracy, with no warning

**Found by.** An independent tester of physics version 9, before its release.

**How it showed.** A light cluster lay at the barycentre of two stars that were inside their softening. The 99th percentile of its errors was up to 6 times its limit at the default accuracy, and 150 times at 1e-5.
Version 8 had the same fault on slightly other inputs. Among 647 random sets of nested clumps, 24 missed a limit in silence.

**Causes.**

- A leaf walks again where the sizes of its pulls far exceed their sum. Those sizes were estimated from monopoles, and a cell that holds both stars has its centre on the cluster, so it seemed to pull on nothing.
- The particles of a tiny clump all give the same pull. Added one by one to a larger float, a thousand of them were all rounded the same way, which gave 3e-5.
- A force that came out as exactly zero was trusted, though it may be so only through rounding.

**Fix,** in version 9.

- Each source inside the softening adds the pulls of its particles, estimated from its distance and its own extent (`inner_pulls_of`). That sum can give a leaf its own walk, and it enters the estimate of the rounding that decides on a direct sum or a warning.
- The exact pairs are summed leaf by leaf, with Kahan's compensation.
- A zero from a leaf's own walk is checked by the direct sum, if the run is small enough for one.

Older versions keep their bits, and add the first of these to their estimate of the error, so they warn. Version 8 warned on each of the 24 sets that it missed. They have no estimate for the second cause by itself.

Of those 24 sets, version 9 now meets the limits on 22, and warns on one whose pulls are 3e9 times their sum, which is [the known limit](forces-below-the-rounding.md). In the last, one particle of 1,303 is off, which the promise allows.
Of 300 new sets, 276 met the limits on a sample of 400 particles, 18 missed them and warned, and 3 were refused. In the other 3 only the 99.9th percentile of that sample was over, through a single particle.

**Tests.** `test_a_cluster_at_the_barycentre_of_a_binary` in `tests/cli/test_deep_inside_the_softening.py` fails without the fix. `HoldsForStarsThatMeetATinyClumpPairByPair` covers the sum, and was not run without the fix.

**Cost.** With this and [the fix for tiny clumps](clumps-on-the-position-grid.md), a step of a Plummer sphere takes about 13% more CPU time than in release 0.4.0, measured on a busy machine. By the counts of interactions, ordinary haloes cost under 1% more, and one whose scale radius is its softening 4% more. Tiny clumps often cost two or three times as much, and one of 40,000 particles on a few points of the grid cost 20 times as much at 1e-5.
