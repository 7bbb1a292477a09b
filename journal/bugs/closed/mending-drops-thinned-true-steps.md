# Mending a paused run dropped true steps whose commits had been thinned out

**Found by.** An independent tester of the operator's tools.

**How it showed.** A hostile leader sent 1,100 false commits far ahead of a run that was paused at step 86. After `revoke`, the run ended at
step 1, and a pin was lost. If a replacement of the same name was waiting, the name then meant that one.

**Cause.** `revoke` took the true steps to end at the first gap in the commits. But the false commits had made the servers thin the history,
which left gaps among the true ones. And a name was looked up in the order of submission, in which a mended run comes last.

**Fix.** The true steps end at the first that has neither a commit nor a digest in the record. A name is looked up in the order of the list
of runs.

**Test.** `test_true_steps_outlast_so_many_false_commits_that_the_history_is_thinned` in `tests/cluster/test_mended_runs.py`. It was seen to
fail without the fix.

**Cost.** `revoke` makes one request for each true step whose commit is gone.
