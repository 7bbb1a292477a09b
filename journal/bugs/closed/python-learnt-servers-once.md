# Python learnt the pool's servers only when it connected

**Found by.** An independent tester of the clients.

**How it showed.** A script connected to a pool of one lab, and two more labs joined. When the first lost power, every query raised `Unavailable`, though the pool answered.

**The cause.** Only `status` learnt the members, and no query calls it.

**The fix.** After a query, the package asks for the members again if it last did so over 10 s ago.

**The test.** `test_servers_that_join_later_are_learnt`. It fails with release 0.3.0.

**The cost.** One more request for every 10 s of queries.
