# `revoke token` did not wait for every server that could still serve the token

**Found by.** An independent review of the first fixes.

**How it showed.** An independent review of [the first fix](revoked-token-on-a-cut-off-server.md) found three ways in which the token still worked after the command had succeeded.

1. The server that was cut off had given the URL of another server. That one took the record twice, and both were counted as told.
2. The server had just been removed, so it was on no list, and it did not know that.
3. In a pool with relays, a server that is cut off together with its relay hears from it for one more suspicion timeout. That can grow to 14.4 s, and the command allowed 3 s. This case was found by reading.

**The cause.** The command took a successful request for proof that the right server had been told, and it counted only present members.

**The fix.** A server now says who it is when it takes a record. A server that has been removed counts as one that could not be told. In a pool of more than 24 servers, the margin is the longest suspicion timeout.

**The test.** `test_a_revocation_waits_for_a_server_that_only_seems_to_need_no_telling` in `tests/cluster/test_cut_off_server.py` has the first two cases. No test stages the third.

**The cost.** Once a pool has removed a server, `revoke token` always waits, since no clock that can be trusted says how long ago that was. The wait is 23 s, or 35 s in a pool of more than 24 servers.
There `token` waits 19 s if a server cannot be told. The servers that are reached refuse the token at once, as before.
