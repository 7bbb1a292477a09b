# A branch got its parent's answer

**Found by.** An independent tester of queries (a model), in 0b7dbf46.

**How it showed.** A parent was asked `steps/0/sums?group=2&since=10` about a step that it shares with a branch. Within 20 s the branch then gave the parent's 948 particles under its own name, and not its own 991.

**The cause.** The key of the shared answers had the run that computed the step. But `since` and the force check read a second step, in the run that was asked.

**The fix.** The key has the run that was asked. We read the keys of the other caches too: catalogues, members and pieces of tracks have the asked run, and a mass model depends on one step alone.

**The test.** `tests/cluster/test_answers_of_a_branch.py`.

**The cost.** A parent and its branch no longer share answers about their common steps.
