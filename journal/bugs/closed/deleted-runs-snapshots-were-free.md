# The snapshots of a submitter's deleted runs counted as nothing

**Found by.** An independent tester of rights and limits (a model).

**How it showed.** A submitter with a limit of 30 MB submitted and deleted runs until its snapshots took 190 MB. The operator's run then had room for none. Nor did the kept steps of an operator's deleted run count, when only a submitter's branch kept them.

**The cause.** Only the listed runs counted, but snapshots are never deleted.

**The fix.** The written snapshots of a deleted run count. When the run is taken off the list, their size is added to a note under the submitter's name. Kept steps that only submitters' branches hold count for each of those submitters.

**The test.** `test_the_snapshots_of_a_deleted_run_still_count` and `test_the_steps_that_only_a_submitters_branch_keeps_count` in tests/cluster/test_submitters.py.

**The cost.** The sum does not fall when snapshots are taken away, so the operator then raises the limit. Runs that 0.6 has deleted are not counted.
