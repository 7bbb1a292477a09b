# `leave` succeeded while a founder with a fast clock stayed

**Found by.** An independent tester of the operator's commands (a model).

**How it showed.** The pool's first server had a clock that was an hour fast, and had been restarted once. `leave` ended with 0, but the server stayed, and answered 503.

**The cause.** By the tester's reading, the founder stores its own date while it is alone. After a restart it takes that for the pool's date, so it does not see that its clock is fast, and finds the order older than its start.

**The fix.** None of its own was needed, since [an order to leave now names its process](leave-under-a-slow-clock.md) and depends on no clock. The stored date is unchanged. So by reading such a founder still declines an order that names no process, such as one from a program of 0.6, and then works again.

**The test.** `test_a_founder_with_a_fast_clock_leaves_after_a_restart` in tests/cluster/test_one_fast_clock.py, which fails with a program from before that change.
