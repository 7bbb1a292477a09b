# `run --dir` brought a run back, and ended before any of its steps was stored

**Found by.** An independent tester of the core.

**How it showed.** The command was given a replaced run's ID and its last step. It said that the kept steps would be recomputed, and exited
with 0 two seconds later. `export` then found no step.

**Cause.** The command ends when the run is at its last step and the pool has no work. The pool learns of that work only at its first
inventory.

**Fix.** After bringing a run back, the command also waits until its newest step and its lasting steps can be read.
A second tester found that the first fix left out the kept steps that a branch shares with a deleted parent. They are now awaited too.

**Test.** The last two tests of `tests/cluster/test_resuming_one_of_several_runs.py`. The bug is a race, so without the fix they fail only
in some runs.

**Cost.** If those steps cannot be recomputed, the command printed the alert that says so, and waited until it was interrupted. [It now ends](run-waits-for-steps-that-cannot-return.md).
