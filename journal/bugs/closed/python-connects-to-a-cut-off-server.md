# Python's `connect` learnt no servers from one that was cut off

**Found by.** An independent tester of the clients.

**How it showed.** `connect` with the URL of a server that had just been cut off raised `Unavailable`, though the rest of the pool was well.

**The cause.** It [asks for a current status](python-trusted-a-stale-status.md), which such a server refuses, and it learnt the others only from that status.

**The fix.** While it knows no members, the package answers a refusal by asking for the last known status. It takes only the servers' URLs from that.

**The test.** `test_a_server_that_has_just_been_cut_off_names_the_others`. It fails with release 0.3.0.

**The cost.** One more request. After 20 s a server gives no status at all, as its list may by then name a revoked server. Only a list of URLs helps then, as it does if the server is down.
