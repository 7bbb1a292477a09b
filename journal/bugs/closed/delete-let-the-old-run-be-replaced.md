# While `delete` waited for a replacement's snapshots, the old run was replaced

**Found by.** An independent tester of the operator's commands (a model).

**How it showed.** After a mistaken `submit --replace`, the operator gave the `delete` that `runs` advises for keeping the old run. Both runs owed snapshots. The old run was replaced during the wait, and lost its pin and its stored steps. No release had this bug.

**The cause.** [The new wait for due snapshots](delete-dropped-due-snapshots.md) left the replacement in force.

**The fix.** Before `delete` waits for anything, it calls off the replacements of all runs that it was given. It does so by an order that stops the old run, which every server already takes as the word that this run is wanted. That holds even if the command is interrupted afterwards.

**The test.** `test_deleting_a_replacement_keeps_the_old_run_although_the_deletion_waits` in tests/cluster/test_snapshots_stay_safe.py.

**The cost.** By reading, an old run that had failed is listed as stopped afterwards, as after `stop`. A client of one's own whose deletion is refused must stop the old run itself.
