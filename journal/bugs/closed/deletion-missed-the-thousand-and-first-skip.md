# `delete` did not notice a skipped snapshot after a thousand others

**Found by.** A tester of the fixes after release 0.6 (a model), by reading. We then reproduced it on real processes.

**How it showed.** A run had skipped 1,000 snapshots. One more was skipped while `delete` waited for it, and the run was deleted without a word.

**The cause.** The command compared `missing_steps` before and after its wait, and that list ends after 1,000 steps.

**The fix.** `/v1/snapshots` also gives `last_missing_step`, and the command compares that too. Snapshots are written in order, so a skip always changes it.

**The test.** `test_a_deletion_notices_a_skipped_snapshot_after_a_thousand_others` in `tests/cluster/test_deletion_and_lost_snapshots.py`.

**The cost.** None. A server of 0.6 does not give the field.
