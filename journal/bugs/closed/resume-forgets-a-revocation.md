# A resume forgot a revocation that was in force

**Found by.** An independent tester of the operator's tools.

**How it showed.** Two of a local run's three servers were down, and `revoke token` said that the third would pass the revocation on. After
a stop and a resume, the token worked again.

**Cause.** A resume gives every server new credentials, and deleted their saved lists of revocations with the old ones.

**Fix.** It first adds the signed revocations in those lists to the configuration.

**Test.** `test_a_revocation_that_only_one_server_knew_outlasts_a_resume` in `tests/cluster/test_resume_from_wrong_folders.py`. The tester's
version of it failed before the fix.
