# Snapshots of replaced and deleted runs were lost with no alert

**Found by.** An independent tester who recorded what clients saw under faults (a model), in 1092cab2 and in release 0.8. The last three cases were known from reading.

**How it showed.**

- A run was replaced, or deleted while it had a branch. Both disks with one file of its last snapshot were emptied, and no alert ever came.
- No alert came if all files of a deleted run's snapshot went at once, or if one went between a deletion's listing and its commit.
- If a writer died with the only copy of a file that it had just written again, the snapshot stayed missing, with no alert, until that server returned or was removed.
- A removal counted on writing a living run's snapshot again, even if that had already failed or the run had no step left.

**The cause.** The census took a run for deleted only once it had left the configuration, and mending covered only the steps that are still scheduled. A hidden run fell between the two. The census was only a count, so it could not name a snapshot of which nothing was left.

**The fix.** [One catalogue and one rule](../../decisions/a-catalogue-of-snapshots.md) cover runs in every state. Each snapshot that cannot be read has an alert, also while absent servers may have it.
One that has been found lost is written again until it is whole, and one whose holders stay away for an hour is written again too. A removal counts on that only while nothing is known to stand in the way.

A receipt without its file is removed once that file has two copies again, since it would make a later loss pass for a taking away.

**What no fix can do.** If both copies of a deleted run's file are destroyed before a repair, the file is gone, since the run's steps are deleted too. The pool can only say so.

**The tests.** `src/query/answers/snapshot_verdict_test.cpp` tries each fate in five states of a run. `test_a_loss_that_cannot_be_mended_is_reported_until_the_operator_accepts_it` and `test_a_snapshot_whose_holders_are_absent_is_reported_until_one_returns` use real servers.
