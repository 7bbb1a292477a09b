# A server that was cut off went on serving a revoked token

**Found by.** An independent review of 951aeee.

**How it showed.** A minute after `revoke token` had succeeded, a server that was cut off from the pool and from the operator still gave that token
its status, its particles and its snapshot files.

**The cause.** A server answered for the pool if it had ever caught up.

**The fix.** A server's view now lasts for 20 s after it last heard from a leader (`kViewLasts`). After that it refuses every token and every second
operator's key with a 503 that says what it waits for, cuts their requests in progress, and leaves the steps out of its metrics. `revoke token`
succeeds once the revocation is committed, and every member has been told or that time has passed.

**The test.** `test_what_the_commands_confirm_holds_on_a_server_that_they_cannot_reach` in `tests/cluster/test_cut_off_server.py`, and
`ACutOffServerShowsItsLastStepForAShortTimeAndThenNothing` in `src/query/service_test.cpp`, which asks every route.

**The cost.** `revoke token` takes 23 s whenever a server is down. A pool that has had no leader for 20 s answers no query and no status, but its
refusals say what it waits for.
