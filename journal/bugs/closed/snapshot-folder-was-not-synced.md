# The name of a run's folder of snapshots was not synced

**Found by.** A review of the code (by a model).

**How it showed.** It did not show as a loss, since no power was cut. A log of the syncs shows that the folder's parent was not among them.

**The cause.** Syncing a file and its folder does not save the folder's own name, so a power cut could take the first snapshots of a run with it.

**The fix.** A server syncs the parent before it writes or copies a file, and also any folders above it that it had to make.

**The test.** `test_the_name_of_a_runs_folder_is_synced` in tests/cluster/test_snapshots_stay_safe.py.

**The cost.** One more sync for each file.
