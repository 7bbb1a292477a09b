# The deletion of a replaced run's series named another run

**Found by.** An independent tester of recorded answers (a model).

**How it showed.** `DELETE /v1/runs/OLD_ID/series/ID?order=N` got a 200 whose headers named the replacement. Its repetition, which is meant to be safe, got a 404.

**The cause.** No route finds a replaced run, so the request was rewritten to name no run, and the headers then named the default one. The repetition found no series, and so was not rewritten.

**The fix.** The rewritten request keeps the old run's ID for the headers. A deletion that names a replaced run is rewritten whether or not the series still exists. Once that run is gone for good, the answer is a 404, as for any deleted run. A repetition that names no run still names the default one, since a deleted series does not say whose it was.

**The test.** `test_deleting_a_replaced_runs_series_names_that_run_and_can_be_repeated` in tests/cluster/test_series_come_to_an_end.py.
