# A branch of a backward branch forgot that its time step was a default

**Found by.** An independent tester of the fixes (a model).

**How it showed.** From an inherited step, such a branch ran on at 21.7 times the advised step, with a mark but no pause. No release had this.

**The cause.** A parent's step that differed only in its sign was passed on as if the user had given `--dt`.

**The fix.** Only the direction is passed on.

**The test.** `test_a_default_step_stays_one_through_a_backward_parent` in `tests/cluster/test_replace_and_branch.py`.
