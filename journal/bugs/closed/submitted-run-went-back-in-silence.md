# A submitted run went back in silence after a restore

**Found by.** An independent tester of the operator's tools (a model), in 0b7dbf46.

**How it showed.** A run was submitted to a live `driftwell run`. After a kill and the restore of older servers' folders, it went from step 406 to step 62 with no word.

**The cause.** Only the run that the command follows had a log of steps, and that log is what shows a rollback after a kill.

**The fix.** The command logs every run's commits, about a second behind. An independent tester of this fix (a model) then lost a whole run by restoring a backup from before its submission. So the command also notes the newest run's number in `last-run`.

**The test.** `test_older_folders_do_not_take_a_submitted_run_back` in `tests/cluster/test_resuming_with_other_runs.py`.

**The cost.** One request for the list of runs each second, and a file for each run.
