# The snapshots of a submitter's deleted runs counted as nothing

**Found by.** An independent tester of rights and limits (a model).

**How it showed.** A submitter with a limit of 30 MB submitted and deleted runs until its snapshots took 190 MB. The operator's run then had room for none.

**The cause.** Only the listed runs counted, but snapshots are never deleted.

**The fix.** The written snapshots of a deleted run count. When the run is taken off the list, their size is added to a note under the submitter's name.

**The test.** `test_the_snapshots_of_a_deleted_run_still_count`.

**The cost.** The sum does not fall when snapshots are taken away, so the operator then raises the limit. Runs that 0.6 has deleted are not counted.
The tester also saw once that the steps of a deleted operator's run, which only a submitter's branch keeps, do not count. That is unchanged.
