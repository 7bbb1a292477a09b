# The steps of a run that was brought back were taken for lost ones

**Found by.** Two independent testers who recorded what clients saw (models).

**How it showed.** A run was replaced, so the pool let its steps go, and later it was brought back. Then `remove` refused a server that had died in between, for steps which it could not have (P70). Those steps answered 503 for the three minutes that the pool waits for absent holders.
If the run was a submitter's, every status said that its last step was lost (P262).

**The cause.** The pool noted only the kept steps as let go, and not the first and the last. Only the wording of the alert went by that note.

**The fix.** Every step that is held again is noted, but for an uploaded first step, which nothing could bring back. Until such a step has been seen, no absent server is needed for it, and its replay begins at once. An alert that names only such steps is shown to a submitter's run alone.

**The cost.** If an absent server's store does still have such a step, it is recomputed needlessly.

**The tests.** `AnAbsentServerIsNotNeededForAStepThatHadBeenLetGo`, `TheFirstAndTheLastStepOfARunThatComesBackHadBeenLetGoToo` and `tests/cluster/test_alert_of_a_submitters_recovered_run.py`.
