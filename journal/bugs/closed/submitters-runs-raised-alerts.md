# Submitters' runs raised alerts

**Found by.** An independent tester of permissions (a model).

**How it showed.** A thinned run and a waiting suite of a submitter raised `driftwell_alerts` to 3.

**Cause.** Only the alerts about accuracy looked at a run's owner.

**Fix.** Those about thinning, waiting, failure and skipped snapshots are shown only in that run's own status. Lost and doubtful steps are the pool's trouble,
and stay.

**Test.** `test_a_submitters_thinned_run_has_its_alert_to_itself` in `tests/cluster/test_alerts_follow_their_runs.py`.

**Cost.** None.
