# Snapshots that were due of false steps kept `revoke` from mending a run

**Found by.** An independent tester (a model), by reading.

**How it showed.** A hostile leader had added a far commit to a run with scheduled snapshots. `revoke` said that the run's branch was refused, and left the false commit in place.

**The cause.** Since a fix after release 0.6, a deletion waits for the snapshots that are due. `revoke` deletes the run that it mends, and the snapshots of its false steps counted as due.

**The fix.** That deletion is forced. A deleted run still writes the snapshots that its branches list, so those of true steps are not given up.

**The test.** `test_snapshots_that_are_due_of_false_steps_do_not_keep_a_run_from_being_mended`.

**The cost.** None.
