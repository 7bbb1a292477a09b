# The pool knew that some server computed wrongly, and doubted nothing

**Found by.** An independent tester (a model) of [the fix for a server that spoils every step](faulty-server-ends-every-epoch.md).

**How it showed.** With `--audit-share 0`, a side run failed because "the servers disagree on a cell". Its false step 0 was still served with no mark.

**Cause.** The leader took that report for an ordinary error, although it proves a fault.

**Fix.** If no conviction follows such a report in the time that a dispute gets, the steps of all runs are put in doubt, and rechecked.

**Test.** `test_without_audits_an_error_that_repeats_fails_its_run_until_it_is_resumed` in `tests/cluster/test_what_a_faulty_server_computed.py`. It timed out at the doubt without the fix.

**Cost.** The leader keeps the report only in memory, so it is lost if that leader dies within those seconds and the fault never shows again.
The tester also saw each retry of the side run open a new epoch. That is by design, and comes only after the active run's steps under way are committed. The log now says so.
