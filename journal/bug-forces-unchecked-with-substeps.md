# The forces of a run with substeps cannot be checked

**Found by.** An independent tester of suspected bugs (a model).

**How it shows.** `force-check` refuses a run with `--substeps`, and `watch-forces` refuses one with either kind of substeps.

**The cause.** Both read a kick from two stored steps, and with substeps many kicks lie between those.

**The test.** `tests/known_issues/test_force_check_with_substeps.py` is expected to fail.

**What is fixed.** With hole substeps, `force-check` showed errors that the forces did not have. It now leaves out the holes and the particles that can come within their reach (`test_force_check_finds_no_false_errors_near_a_hole`).

**What is left.** The rest are refusals, and no fix was built. With `--substeps`, a slice's log has each kick, but a step that is kept whole has none, so the servers would have to keep or recompute the state within a step, and serve it.
`watch-forces` would have to learn the holes' places without trusting any lab, or a liar could have an honest server named.

**What a user can do.** A branch with `--substeps 1` takes the same leapfrog steps, and `force-check` works on it.
