# The forces of a run with substeps cannot be checked

**Found by.** An independent tester of suspected bugs (a model).

**How it shows.** `force-check` refuses a run with `--substeps`, and `watch-forces` refuses one with either kind of substeps.

**The cause.** Both read a kick from two stored steps, and with substeps many kicks lie between those.

**The test.** `tests/known_issues/test_force_check_with_substeps.py` is expected to fail.

**What is left.** No fix was tried. With `--substeps`, the servers would have to keep or recompute the state after a step's first leapfrog step. With hole substeps, both checks would have to leave out the particles near a hole, and allow for the split of its force.
