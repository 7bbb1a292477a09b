# Resuming a folder dropped the checkpoints that `revoke` held

**Found by.** An independent tester of the operator's tools.

**How it showed.** `revoke` said that some checkpoints are held for 7 days. After `driftwell run` had resumed the folder, they were held no more.

**Cause.** A resume dropped every hold with a term but clients' pins, since the others were all meant to be brief.

**Fix.** These holds stay too, and their steps are gathered from the servers that go, if they are still whole.

**Test.** `test_the_checkpoints_that_a_revocation_holds_outlast_a_resume` in `tests/cluster/test_revocation_among_other_commands.py`, which fails without the fix.

**Cost.** None.
