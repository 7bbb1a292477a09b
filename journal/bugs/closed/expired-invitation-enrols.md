# An expired invitation could still enrol a server

**Found by.** An independent review of 951aeee.

**How it showed.** A stolen member took the lead and enrolled another server with its expired invitation. The holder of an unused one did the same
through a server that was restarting.

**Cause.** Only an honest leader looked at the deadline, and a server without a leader let every invitation connect.

**Fix.** A server refuses a new member or key whose invitation had expired when it last heard from a leader. It works that date out from its present
clock and the time since, so a clock that was wrong leaves no trace. Without a leader it links only to the keys that it knows, or that such a peer
vouches for, and to its seeds.

A restarted server cannot tell by its monotonic clock when it last heard. So each append carries a date, and a server keeps that of the last committed one in its
journal. The date is the earliest of the server's own, the leader's and the members' median, so one fast clock cannot shut a server out later. An idle pool gets an
append every minute. Only a server with an empty or damaged disk, or whose clock is now behind that date, still has to believe a member.

**Test.** `tests/cluster/test_expired_invitations.py`, and new cases of `ConfigCheckTest` and `PeerAuthorizerTest`.

**Cost.** A new datagram, and a new field in appends and in the journal. A server whose clock is past a newcomer's deadline drops out until its clock is right. One that
was paused just as a server enrolled in the last seconds of its invitation may need a restart. The first form of this fix
[shut out honest servers](server-that-missed-enrolments.md).
