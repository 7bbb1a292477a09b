# One force of zero made a server fetch the whole run

**Found by.** An independent tester of [the fix for forces that all but cancel](bug-forces-that-all-but-vanish.md), which had caused it.

**How it showed.** Four million particles lay in opposite pairs about a black hole. One of twelve servers took 736 MB under `--memory
330MB`, where physics version 6 took 177 MB.

**Cause.** The force on the black hole is zero, so its relative change never became small, and its leaf refined its walk until it had opened
every leaf of the run.

**Fix.** A leaf's own walk may meet about 32,000 cells at the default accuracy, and more at a finer one. Beyond that it keeps its last
result. The cells that it lacks are fetched two levels at a time. The peak is now 176 MB.

**Test.** `FetchesLittleForAForceThatSymmetryMakesZero` in `src/gravity/force_pass_test.cpp`, which failed before the fix.
