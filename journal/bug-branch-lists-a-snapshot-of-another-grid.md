# A branch on a new grid lists its parent's file as the snapshot of its first step (open)

**Found by.** An independent tester who recorded what clients saw (a model).

**How it shows.** A branch adds an external potential, and has a period that does not divide its first step. It lists the parent's files for that step. Their particles differ from the branch's by rounding, so they do not add up to its commit (P81).
They also have the parent's physics, so `--ic` goes on from them without the potential.

**The cause.** `writer_of` falls back on the parent for the parting step, whatever the branch has changed.

**What was tried.** We let a branch that has rounded its particles list only its own snapshot of that step. The test below then passed. But both cases of `test_so_is_that_of_a_parent_that_began_at_the_parting_step` failed.
They require such a branch to list the parent's snapshot, and to keep it mended after the parent's deletion. We did not want to give that care up, so the change was undone.

**What is left to do.** Such a branch could write its own snapshot of its first step, whatever its period.

**The test.** `tests/known_issues/test_parents_snapshot_on_another_grid.py`, which is expected to fail.
