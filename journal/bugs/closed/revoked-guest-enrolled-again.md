# Revoking a guest that had gone left its invitation in force

**Found by.** Two independent testers (models): of permissions, and of the operator's tools.

**How it showed.** `revoke server` succeeded for a guest that was switched off. Its credentials then enrolled a voting member under another
name.

**Cause.** A guest left no record, so the revocation named no lab, and ended no invitation.

**Fix.** If the pool does not know the name and any lab has had guests, the command bars the name, fails, and asks for `--lab`. With that it
ends the lab's invitations. A first version also remembered the last 200 guests. The simulator requires that guests leave the
configuration no larger, so that list was taken out again.

**Test.** `test_revoking_a_guest_that_has_gone_takes_its_lab_and_ends_its_invitation` in `tests/cluster/test_former_guests.py`.

**Cost.** A new flag, which the operator is asked for when it is needed.
