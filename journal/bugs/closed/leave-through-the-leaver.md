# `leave` at the leaving server's own URL reported a failure

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** `leave NAME` was given at that server's URL, or in a pool whose only seed it was. The server handed over and ended, but the command waited for a minute and said that the pool does not answer.

**The cause.** The server ended before it had passed the leader's reply on, and the command knew no other URL.

**The fix.** Before any departure, the command learns the other members' URLs, and repeats its order there if the first server fails.

**The test.** `test_a_server_is_told_to_leave_at_its_own_url` in `tests/cluster/test_honest_departures.py`.

**The cost.** One more request. An operator who can reach only the leaving server still gets that failure.
