# A server with a low `--bandwidth` was thrown out for good

**Found by.** An independent tester of the protocol.

**How it showed.** One of three servers had `--bandwidth 500KB`. It was relieved for its delays, got its full share at each return, and was relieved again before its first commit. It answered only 503.

**The cause.** The limit queues packets inside the process, so the kernel saw no [slow link](slow-link-sets-the-pace.md). A relief also came sooner than the judgement that a link is slow.

**The fix.** Packets that wait for the limit count as a full queue. A server that is relieved while its link is busy says so when it asks to return, and returns without slices.

**The test.** `test_a_server_with_little_bandwidth_stays_in_the_pool` in `tests/cluster/test_slow_links.py`. The tester saw a longer form of it fail without the fix.

**The cost.** A new field in requests to join.
