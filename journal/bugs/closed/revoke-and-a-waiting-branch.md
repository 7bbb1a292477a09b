# A branch that waited for its turn kept `revoke` from comparing histories

**Found by.** An independent tester of the operator's tools.

**How it showed.** `revoke` warned that no server's history could be compared, and passed over all later runs.

**Cause.** The history of a branch without a commit shows its parent's commits. So `revoke` asked for its record, which did not exist yet, and took the refusal for a server that does not answer.

**Fix.** It asks for the record only if the run has a commit of its own.

**Test.** `test_histories_are_compared_while_a_branch_waits_for_its_turn` in `tests/cluster/test_revocation_among_other_commands.py`, which fails without the fix.

**Cost.** None.
