# A server that was cut off called a valid token wrong

**Found by.** An independent review of 951aeee.

**How it showed.** A token that was issued while a server was cut off got a 401 there, and the Python package gave up although other servers were
well.

**The cause.** The server said 503 for an unknown token only until it had caught up for the first time.

**The fix.** It says 401 only if it has heard from a leader in the last 4 s, or if a revocation names that very secret. `token` tells every member
directly, and if one cannot be told, waits until that member would say 503. So a token that has been handed out is never called wrong.

**The test.** `test_what_the_commands_confirm_holds_on_a_server_that_they_cannot_reach` in `tests/cluster/test_cut_off_server.py`.

**The cost.** `token` takes 7 s whenever a server is down. A revocation's record now carries the hash of the secret that it ends.
