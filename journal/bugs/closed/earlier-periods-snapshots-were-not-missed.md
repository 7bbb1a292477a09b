# A lost snapshot of an earlier period was not missed

**Found by.** It was known from [an earlier fix](new-snapshot-period-rewrote-the-past.md), and an independent tester (a model) showed it.

**How it showed.** A run with a period of 10 was resumed with 4, and its folder of snapshots was lost. Steps 0 to 30 did not come back, and neither `missing_steps` nor an alert named them.

**The cause.** The run knew only where its present period began.

**The fix.** It notes each earlier period with its steps. The search for losses and `missing_steps` cover them all.

**The test.** `test_a_snapshot_of_an_earlier_period_that_is_lost_whole_is_written_again` in tests/cluster/test_snapshots_stay_safe.py.

**The cost.** One more label. A period that 0.6 has ended was not noted, so its snapshots are watched only while a file of them is left.
