# The error of a half-submitted suite had no `runs`

**Found by.** An independent tester of the clients (a model).

**How it showed.** The server died after two of four runs, and the error lacked the attribute.

**The cause.** The handler connected to the dead server.

**The fix.** `submit` connects before it adds anything, and makes its Runs from the printed IDs with no request. So a wrong token is now found before a run is added.

**The test.** `test_the_runs_of_a_half_submitted_suite_need_no_server` in `tests/python/test_what_is_asked.py`.

**The cost.** None.
