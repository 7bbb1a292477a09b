# An expired invitation could still enrol a server

**Found by.** An independent review of 951aeee.

**How it showed.** A stolen member took the lead and enrolled another server with its expired invitation. The holder of an unused one did the same
through a server that was restarting.

**Cause.** Only an honest leader looked at the deadline, and a server without a leader let every invitation connect.

**Fix.** A server refuses a new member or key whose invitation had expired when it last heard from a leader. It works that date out from its present
clock and the time since, so a clock that was wrong leaves no trace. Without a leader it links only to the keys that it knows, or that such a peer
vouches for, and to its seeds. **A case is left:** a server that has not caught up since its start cannot tell when it last heard, and believes a
member. A date on its disk would shut it out for good if its clock had been fast.

**Test.** `tests/cluster/test_expired_invitations.py`, and new cases of `ConfigCheckTest` and `PeerAuthorizerTest`.
The case that is left is in `tests/known_issues/test_harm_that_outlasts_a_revocation.py`.

**Cost.** A new datagram. A server whose clock is past a newcomer's deadline drops out until its clock is right. One that was paused just as a server
enrolled in the last seconds of its invitation may need a restart. A server that was away from a newcomer's enrolment until its invitation expired
needs one member that it knows, or a seed, in order to come back. Until then it does not count towards a majority, as
`tests/known_issues/test_server_that_missed_enrolments.py` shows. Such a server cannot tell that newcomer from an outsider.
