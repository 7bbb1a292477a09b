# `doctor` passed invitations that were revoked or used up

**Found by.** An independent tester of the operator's commands (a model).

**How it showed.** `doctor` ended with 0 for a server that the pool would refuse.

**The cause.** It judged the invitation by the file alone.

**The fix.** For a new server or a guest, it asks a seed for the list of members, signing with the invitation. It fails if the seed refuses the invitation, or if the lab has all its servers by the pool's own rule. If no seed can say, it warns. It does not learn whether the server's own name has been revoked.

**The test.** `test_doctor_fails_an_invitation_that_is_used_up_or_revoked` in tests/cluster/test_what_a_lab_may_do.py.
