# A lab that was slow to start was left out, and could not help to make a quorum

**Found by.** An independent tester of the clients.

**How it showed.** Nine servers in three labs started on a busy machine, and the first epoch left out one lab for its "failing links". Another lab crashed in the next seconds.
The six live servers then waited for it, or for `trust-disks`.

**The cause.** Links to servers that did not listen yet had stalled, and the leader held that against their lab. A server that is left out does not catch up, and so [proves nothing](old-disks-in-two-labs.md).

**The fix.** When an epoch opens, a stalled link to a server that has not caught up since its start counts against nobody.

**The test.** `HealthMonitorTest.LinksThatStalledWhileThePoolWasStartingAreHeldAgainstNoLab`.

**The cost.** If a lab's links really fail as the pool starts, it takes one more epoch to leave it out.
