# `revoke` could not restore a pin on a step of a deleted parent

**Found by.** An independent tester of the fixes to revocation.

**How it showed.** A member ended a pin on a step that a branch shared with its replaced parent. `revoke` waited for 30 s, and then said that the run had not computed that step.

**Cause.** It asked for the step's digest in the record of the run that had computed it, and a deleted run has no record.

**Fix.** It asks a run that is not deleted, and shares the step.

**Test.** `test_a_pin_on_a_step_of_a_replaced_parent_is_restored` in `tests/cluster/test_revocation_among_other_commands.py`, which fails without the fix.

**Cost.** None.
