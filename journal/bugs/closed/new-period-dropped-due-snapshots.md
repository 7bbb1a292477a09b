# Another `--snapshot-every` dropped the snapshots that were still due

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** A run ended while its snapshots were behind, and was resumed with another period. The snapshots that were due by the old one were never written, and no alert named them.

**The cause.** The new period began at the first snapshot that had not been written, and not after the last that was due.

**The fix.** A run notes each earlier period with its steps, and the schedule goes through all of them. The new period begins after the last committed step that the old one covers.

**The test.** `test_a_new_period_drops_no_snapshot_that_is_due` in tests/cluster/test_snapshots_stay_safe.py.

**The cost.** A longer period no longer ends a backlog.
