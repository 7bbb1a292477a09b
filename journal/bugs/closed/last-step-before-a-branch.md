# `run --dir` accepted a last step before the first step of a branch

**Found by.** An independent tester of the operator's tools.

**How it showed.** A branch of step 10 had not begun, and `run --dir DIR --run BRANCH --steps 5` was accepted. Every leader then refused its
own configuration, so the pool held elections without end.

**Cause.** The command compared `--steps` with the newest commit, and such a branch has none.

**Fix.** It compares with the newest step or else the first, as `resume` does.

**Test.** The first test of `tests/cluster/test_resuming_one_of_several_runs.py`. It was seen to fail without the fix.
