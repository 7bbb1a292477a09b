# A 503 from a server that was out of touch named no run (fixed where the run can be known)

**Found by.** An independent tester of the clients.

**How it showed.** Of 297 answers with status 503 in two records, 258 had neither `Driftwell-Run` nor `Driftwell-Run-Id`. The promise is
that every refusal has them.

**Cause.** The check that the server's view is fresh came before the run was looked up.

**Fix.** If the request gives a run's ID, the refusal names that run. If it gives a name or none, the server cannot know which run is meant,
and a guess would tie the client to a run that may have been replaced. That part of the promise cannot be met, and the tester's script,
which gives a name, still fails. Refusals of a token or of its rate come before any run is looked up, and were left as they are.

**Test.** The last lines of the test in `src/query/service_test.cpp` in which a server loses its majority. They were seen to fail without
the fix.
What is left is in `tests/known_issues/test_refusals_without_a_run.py`, which is expected to fail.
