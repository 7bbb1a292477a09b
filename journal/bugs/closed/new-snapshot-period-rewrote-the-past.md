# A new period of snapshots was applied to the past

**Found by.** An independent tester of the clients.

**How it showed.** A run with `--snapshot-every 10` was resumed with `--snapshot-every 4`. A false alert said that snapshots had lost files, the pool replayed the past to write them, and the old snapshots were no longer watched.

**The cause.** The [search for lost snapshots](snapshot-lost-whole.md) knew only the present period.

**The fix.** The resume notes where the new period begins, in a label of the run. Before that step, every snapshot of which a file is left is watched, and no other is owed.

**The test.** `test_a_new_period_applies_from_then_on_and_old_snapshots_are_still_mended`.

**The cost.** A snapshot of an earlier period that is lost whole was not written again, until [a later fix](earlier-periods-snapshots-were-not-missed.md).
