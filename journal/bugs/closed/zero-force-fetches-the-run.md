# One force of zero made a server fetch the whole run

**Found by.** An independent tester of [the fix for forces that all but cancel](forces-that-all-but-vanish.md), which had caused it.

**How it showed.** Four million particles lay in opposite pairs about a black hole. One of twelve servers took 736 MB under `--memory
330MB`, where physics version 6 took 177 MB.

**Cause.** The force on the black hole is zero, so its relative change never became small, and its leaf refined its walk until it had opened
every leaf of the run.

**Fix.** A leaf's own walk may meet about 32,000 cells, and more at an accuracy finer than the default. A walk that would meet more is tried
again more coarsely, and is then the last. The cells that it lacks are fetched two levels at a time. A first fix allowed fewer cells at a
coarse accuracy and did not try again, and the tester showed that it spoiled the forces inside an evenly spaced shell.

**Test.** `FetchesLittleForAForceThatSymmetryMakesZero` in `src/gravity/force_pass_test.cpp`, which failed before the fix, and
`test_a_coarse_accuracy_inside_an_evenly_spaced_shell`.

**Cost.** Where the pulls of a very large run cancel almost exactly, the bound on memory came before the accuracy, [until physics version 11](forces-below-the-rounding.md).
