# A server without a link to the leader stayed out for good

**Found by.** The check of the promises, with seed 871.

**How it showed.** The leader's clock was a year behind, so it could open no new link to a server that had restarted. That server worked by way of a detour for ten seconds, then missed an epoch, and was never taken in again.

**The cause.** The leader's call to follow it went over the direct link unless there was a detour. Detours are sought only for silent peers. This one was not silent, since its requests to join and its answers to probes kept coming through a forwarder.

**The fix.** Once a direct call has gone unanswered for 300 ms, it takes the way by which the callee's packets come.

**The test.** `ACallThatDialsADeadLinkTakesTheWayByWhichTheCalleeIsHeard` in `src/net/rpc_test.cpp`. It fails without the fix.

**The cost.** None.
