# A server that was cut off called a valid token wrong

**Found by.** An independent review of 951aeee.

**How it showed.** A token that was issued while a server was cut off got a 401 there, and the Python package gave up although other servers were
well.

**The cause.** The server said 503 for an unknown token only until it had caught up for the first time.

**The fix.** It says 401 only if it has heard from a leader in the last 4 s, or if a revocation names that very secret. `token` tells every member
directly, and if one cannot be told, waits until that member would say 503. So a token that has been handed out is never called wrong.

**The test.** `test_what_the_commands_confirm_holds_on_a_server_that_they_cannot_reach` in `tests/cluster/test_cut_off_server.py`.

**Since 0.6.** That made `token` take 3 s on 80 servers, and 10 s with one absent. Now a server learns the record when it takes the append, before it acknowledges it, so the command calls nobody.
The leader's reply says for how long the other members have been outside its tree, and the command waits only for the rest of their time.

**The cost.** A revocation's record now carries the hash of the secret that it ends.
