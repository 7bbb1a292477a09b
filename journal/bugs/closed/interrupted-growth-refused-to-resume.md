# A killed resume on more servers left a run that refused to resume

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** A resume from three servers to seven was killed while it wrote the metadata logs. The next one asked for the folders of four servers that had never
run.

**The cause.** The check counted the members of the unfinished enrolment.

**The fix.** `last-config` shows that the enrolment was cut short. No server has run since, and it was made from folders that had passed the check, so it is taken as it
is.

**The test.** `test_a_run_resumes_after_a_kill_while_it_grew` in `tests/cluster/test_interrupted_runs.py`.

**The cost.** None.
