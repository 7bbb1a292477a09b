# An invitation that was written under a fast clock survived `revoke server`

**Found by.** An independent tester (a model), as a lead.

**How it showed.** The revocation succeeded, and the revoked machine enrolled again under another name.

**The cause.** A revocation ends the lab's invitations of earlier dates, and both dates came from the operator's clock alone.

**The fix.** The pool's folder remembers the latest date of each kind, in `keys/dates`. A revocation is dated after every invitation, and an invitation no earlier than every revocation.
An invitation of 0.6, or one from another copy of the folder, is still judged only by its date.

**The test.** `test_a_revocation_ends_an_invitation_that_was_written_under_a_fast_clock`.

**The cost.** A new file in the pool's folder.
