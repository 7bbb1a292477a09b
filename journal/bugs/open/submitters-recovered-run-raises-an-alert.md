# A submitter who brings back a replaced run raises an alert for the whole pool (open)

**Found by.** An independent tester who recorded what clients saw (a model).

**How it shows.** A submitter replaces its own run, and gives `resume --run ID` 100 s later. Every status then says that the run's last step is lost, until that has been recomputed. P262 says that a submitter's runs raise no alert. Nothing is lost.

**The cause.** By reading, alerts about lost steps are shown to everyone on purpose. The pool remembers which kept steps it had let go, but does not tell the last step of such a run from one that it has lost.

**What was tried.** No fix was built. It must mark that step as let go, and show an alert with only such steps to its submitter alone.

**The test.** `tests/known_issues/test_alert_of_a_submitters_recovered_run.py`, which is expected to fail.
