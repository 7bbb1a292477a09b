# A server that had waited for its lab's votes never joined

**Found by.** An independent tester of the fixes (a model).

**How it showed.** A lab's second server had to wait under a plain invitation. Started again with `--guest`, or with an invitation that had `--servers`, it neither joined nor was refused, until the leader changed.

**The cause.** Our own fix for stopped newcomers left out every server that the leader remembered as waiting. A server that needed no more judging stayed in that memory.

**The fix.** The leader forgets such a server when it asks to join.

**The test.** `test_a_server_that_had_to_wait_joins_as_a_guest` in `tests/cluster/test_votes_in_a_pool_of_three_labs.py`.

**The cost.** None.
