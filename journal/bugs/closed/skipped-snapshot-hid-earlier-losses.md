# One skipped snapshot hid the loss of earlier ones

**Found by.** A review of the code, and an independent tester (a model) showed it.

**How it showed.** The snapshot of step 30 was skipped for lack of room. The folders were later lost, and of 0, 10, 20 and 40 only 40 came back.

**The cause.** The search for lost snapshots began after the last skipped step, which it read from the text of the alert.

**The fix.** A note lists the stretches of skipped steps, and only those are left out.

**The test.** `test_a_skipped_snapshot_hides_no_earlier_loss` in tests/cluster/test_snapshots_stay_safe.py.

**The cost.** The note has at most 1,024 stretches. Older ones, and the snapshots that 0.6 skipped, count as lost, so they are written if that is possible.
