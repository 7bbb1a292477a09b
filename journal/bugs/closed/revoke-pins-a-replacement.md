# `revoke` gave a replaced run's pins to its replacement

**Found by.** An independent tester of the operator's tools.

**How it showed.** A run was replaced by a branch of the same name, which ended its pins. A later `revoke` pinned those steps in the branch, or waited for the branch to reach them.

**Cause.** `revoke` took any such branch for one with which it had [mended false commits](../open/far-commit-hides-kept-steps.md).

**Fix.** It goes by the label that only such a branch has.

**Test.** `test_the_pins_of_a_replaced_run_stay_ended` in `tests/cluster/test_revocation_among_other_commands.py`, which fails without the fix.

**Cost.** None.
