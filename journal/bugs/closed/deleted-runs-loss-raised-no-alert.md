# No alert came when a deleted run's snapshot lost both copies of a file

**Found by.** The author of [the care for such snapshots](deleted-runs-snapshots-were-lost.md) (a model). We then reproduced it on real processes.

**How it showed.** Both copies of one file were removed with their receipts. No alert came in 70 s, although P368 promises one.

**The cause.** Only the mending of a listed run raised that alert.

**The fix.** The leader raises one when it counts fewer snapshots of deleted runs than its census has, and finds remains that no silent server can complete. The alert ends when no deleted run has an incomplete snapshot.
Remains alone raise none, since `delete --force` can leave those of a snapshot that was never whole.

**The test.** `test_an_alert_lasts_while_a_deleted_runs_snapshot_has_lost_a_file` in `tests/cluster/test_deletion_and_lost_snapshots.py`. `test_a_deleted_runs_file_that_is_taken_away_raises_no_alert` is its control.

**The limits.** The alert names one incomplete snapshot. None comes if every file of a snapshot goes at once, since that looks just like an owner who clears a deleted run's folders.
