# `delete` failed if the run was replaced while it waited

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** After `submit --replace`, `delete OLD OTHER` ended with a 404. OLD stayed recoverable, and OTHER was not deleted.

**The cause.** Our own fix for due snapshots. The deletion and the replacement waited for the same snapshots. The replacement won, and the list of snapshots that `delete` was asking for was gone.

**The fix.** A refusal of that list ends the wait. The deletion is then sent again, and its answer decides.

**The test.** `test_a_run_that_is_replaced_while_its_deletion_waits_goes_for_good` in `tests/cluster/test_snapshots_stay_safe.py`.

**The cost.** None.
