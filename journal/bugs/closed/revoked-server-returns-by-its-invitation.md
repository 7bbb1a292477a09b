# A revoked server could enrol again under another name

**Found by.** An independent check of the promises.

**How it showed.** After `revoke server x`, a server that was started with x's copy of the invitation and the name y became a member, and clients sent it their tokens.

**The cause.** The revocation named the server, and not the invitation that it held.

**The fix.** An invitation now carries the date on which it was written, and a server's revocation carries its lab and a date. From then on, that lab's earlier invitations count as expired:
known keys stay, and no new one is let in. We did not name the one invitation with which the server had enrolled, since a machine may have kept several.
Servers apply this to their links, and the leader to enrolments. It is no rule of the configuration, because a server may hear of the revocation before it hears of an earlier, honest enrolment.

**The cost.** A sound machine of that lab which is new or reinstalled needs a new invitation. We had long thought that too high a price, but it is one command, and `revoke` says so.
A name that the thief enrolled before the revocation must be revoked too.

**The test.** `tests/cluster/test_return_under_another_name.py`.
