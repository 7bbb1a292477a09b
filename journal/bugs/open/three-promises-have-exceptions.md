# Three promises have exceptions that they do not state (open)

**Found by.** An independent reviewer of the promises (a model), as [B25 to B27](../../trials/documents-that-disagreed.md). The manual states each exception.

| Promise | How it shows | Why we did not change the code |
|---|---|---|
| P160: a CPU without FMA never slows the run | It gets a slice if the others lack the memory | The run would otherwise wait, which is slower still |
| P155: a run pauses once its default step is too coarse | `merger` and physics versions before 10 go on, with a mark | The benchmark must reach its end with its step, and an old version must repeat an old run |
| P51: `expansion` has the run's accuracy | With all its terms, it is off by over 1e-4 in a run with `--accuracy 1e-5` | P308 fixes every coefficient of this truncated series |

**Is a fix left to try?** No. Each would break another promise or a run that works, so we built none.

**The tests.** `tests/known_issues/test_promises_with_exceptions.py` has one for each.

## The expansion

No fix is possible. P308 says that each coefficient is the one that galpy computes from the particles, and limits `nmax` to 40 and `lmax` to 12. That leaves the program no choice about any number in the answer, and so none about its error.
Nor could other coefficients do. The 6,929 smooth terms cannot hold the softened well of each of a million particles, whose share of the potential does not shrink with `--accuracy`. `field` gives the true potential at any points.
