# Revoking a guest that had gone left its invitation in force

**Found by.** Two independent testers (models): of permissions, and of the operator's tools.

**How it showed.** `revoke server` succeeded for a guest that was switched off. Its credentials then enrolled a voting member under another
name.

**Cause.** A guest left no record, so the revocation named no lab, and ended no invitation.

**Fix.** The pool remembers the latest guests, and every lab that has had any. If it cannot tell the lab, the command bars the name, fails,
and asks for `--lab`.

**Test.** `test_revoking_a_guest_that_has_gone_ends_its_invitation` and `test_revoking_a_forgotten_guest_takes_its_lab` in
`tests/cluster/test_former_guests.py`.

**Cost.** Up to 16 kB of the configuration. In a pool that has had guests, revoking an unknown name now fails without `--lab`.
