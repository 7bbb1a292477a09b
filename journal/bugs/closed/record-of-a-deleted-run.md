# `record` wrote the record of a deleted run

**Found by.** An independent review of 951aeee.

**How it showed.** A run was replaced by another of its name while one server was cut off. `driftwell record` on that server warned, wrote the old
run's record, and ended with status 0.

**The cause.** A server looked up a run's name in its own view, however old, and the command only warned.

**The fix.** The record, the list of steps and the list of snapshots need a current view. Every other query needs a server that hears from a leader
now, or else catches up first. Only a status and a history may come from the last known view, for 20 s. The warning is gone.

**The test.** `test_no_command_passes_an_old_view_off_as_the_pools` in `tests/cluster/test_cut_off_server.py`, and
`ACutOffServerShowsItsLastStepForAShortTimeAndThenNothing` in `src/query/service_test.cpp`.

**The cost.** A server without a leader answers no query about particles. During an election such a query waits for up to 4 s. A server that the pool
has left out, as for a failed disk, answers none either.
