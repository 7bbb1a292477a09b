# A late release ended a newer pin

**Found by.** An independent review of 951aeee.

**How it showed.** A client sent `DELETE …/pin` to a server that hung, gave up, released the pin through another server, and later pinned the step
again for an hour. The first server woke and carried out the old request, and the step was deleted 90 s later.

**The cause.** A release ended the owner's pin whatever its age, and the server did not look whether the client still waited. Looking at the request's
cancellation is not enough, because the HTTP server notices a closed connection only a few times a second, and the command can also be held up on its
way to the leader.

**The fix.** A release now names the pin that it ends, by the time at which that was asked for, and the leader refuses it if the owner has asked again
since. The server catches up first, and names only a pin that was asked for before the request reached its machine, which the kernel knows even if the
process hung. It does nothing if the client has closed the connection by then. Waiting for a replay is treated like a pin. The release of all pins
that follows a token's revocation is refused if that name has a valid token again.

**The test.** `ReleaseTest` in `src/query/service_test.cpp`, and `test_a_late_release_ends_no_newer_pin` in `tests/cluster/test_cut_off_server.py`,
with a client that hangs up and one that does not.

**The cost.** A release waits for a read barrier, which takes up to a quarter of a second. One that races with a renewal gets a 503. Two fields were
added to the protocol. A request that the network itself holds up needed [a change to the API](release-held-up-by-the-network.md).
