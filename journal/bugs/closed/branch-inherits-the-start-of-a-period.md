# A branch did not notice that it had lost a snapshot

**Found by.** An independent tester of the operator's tools.

**How it showed.** The parent's `--snapshot-every` had been changed at step 40. A branch from step 10 then lost its own snapshot of step 20, which was neither listed as missing nor written again.

**The cause.** The branch copied all of its parent's labels, and with them the step at which the parent's present period began. Nothing before that step was looked for.

**The fix.** A branch does not take over that label.

**The test.** `test_a_branch_misses_its_own_snapshots_though_its_parents_period_has_changed` in `tests/cluster/test_snapshot_losses.py`. It fails with release 0.2.0.

**The cost.** None. A branch that release 0.2.0 has made keeps the label.
