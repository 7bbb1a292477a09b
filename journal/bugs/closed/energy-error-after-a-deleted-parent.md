# The page's energy error counted a change of physics once a parent was deleted

**Found by.** An independent tester of the fixes (a model).

**How it showed.** The page showed −2.5e-7 for a branch of a branch, and −2.3 once the middle run, which had added a potential, was deleted.

**The cause.** The page found the branchings by following the listed parents.

**The fix.** A run's status has `branch_steps`, which covers deleted ancestors too.

**The test.** `test_a_branch_of_a_branch_can_drop_hole_substeps_and_remembers_a_deleted_parent` in `tests/cluster/test_replace_and_branch.py` checks that field. No test opens the page for it.
