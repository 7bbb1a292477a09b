# `delete` said nothing of the snapshots that were skipped while it waited

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** The snapshots' room ran out while `delete` waited for them, and 61 of 161 were skipped. The command succeeded, and the alert went with the run, whose steps could still have been exported.

**The cause.** The command waited only until nothing was pending.

**The fix.** It fails, and leaves the run stopped, if a snapshot has gone missing since it began to wait. A second `delete` goes ahead.

**The test.** `test_a_deletion_fails_if_the_snapshots_that_it_waits_for_are_skipped` in `tests/cluster/test_snapshots_stay_safe.py`.

**The cost.** None. The check is in the command line, so a client of one's own must compare `missing_steps` itself. `submit --replace` got [its own check](replacement-ignores-skipped-snapshots.md) later.
