# The forces of a run with substeps cannot be checked

**Found by.** An independent tester of suspected bugs (a model).

**How it shows.** `force-check` refuses a run with `--substeps`, and `watch-forces` refuses one with either kind of substeps.

**The cause.** Both read a kick from two stored steps, and with substeps many kicks lie between those.

**The test.** `tests/known_issues/test_force_check_with_substeps.py` is expected to fail.
