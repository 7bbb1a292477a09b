# Smaller holes in trust (open)

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it shows.** A server with an empty disk or a slow clock [must believe a member about an expired invitation](../closed/expired-invitation-enrols.md). A `trust-disks` that no present server knows [is ranked only by its date](../closed/trust-disks-from-the-future.md). The pool's key cannot be replaced if it leaks.

**Why they stay.** No fix was built.

- Members stay after their invitation has expired, and the lab itself signs each enrolment, so it can write any date. A server with an empty disk therefore sees the same in an old member and a late one. Only a countersignature by another lab could date an enrolment, and a pool of one lab has none.
  Servers that have kept their disks refuse the late member, and `revoke lab` shuts it out.
- If no present server knows an earlier `trust-disks`, its date is all that they can go by. The operator's folder could remember the last number, but a second operator's or a restored folder would not.
- Whoever has the leaked key can sign its successor as well as the operator can. Replacing it needs a second key that is made at the founding, which no existing pool has.

**The test.** `tests/known_issues/test_expired_invitation_on_an_empty_disk.py` covers the first.
