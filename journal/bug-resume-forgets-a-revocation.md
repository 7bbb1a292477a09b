# Resuming a local run forgot a revocation that no leader had confirmed

**Found by.** An independent tester of the operator's tools.

**How it showed.** With two of three servers down, `revoke token` said that it was in force on the third, which would pass it on. After the run was stopped and resumed, the token worked again.

**Cause.** `driftwell run` gives its servers new credentials at every start, and removed their saved records with the old ones.

**Fix.** It first adds those records to the cluster configuration.

**Test.** `test_a_local_run_that_is_resumed_keeps_a_revocation_that_no_leader_had_confirmed`. The tester saw that case fail on 0.2.0.

**Cost.** None.
