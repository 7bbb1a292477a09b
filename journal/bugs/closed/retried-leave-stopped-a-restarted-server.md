# A retried `leave` also ended the restarted server

**Found by.** An independent tester who tried the suspicions of a review (a model).

**How it showed.** The reply to `leave d` was lost. The server exited and was started again, and the retry drained it once more.

**The cause.** The leader could not tell a repetition from a new order, as in [the other retried commands](retried-command-acted-twice.md).

**The fix.** The outcome of a departure is recorded as under way, and then as done or called off. A later attempt gets that outcome, with any warning about copies that
were given up. A departure can outlast a signature, so its attempts keep their own dates, and the command gives up if it was suspended for so long that the pool may have
forgotten the order.

The first fix answered, and dismissed the server, before that outcome was committed. A second independent tester (a model) killed the leader right after
its reply, and the retry drained the server again. It also saw a success reported as a refusal. Both now wait for the commit, and a recorded outcome is
the only answer.

**The test.** `test_a_repeated_leave_ends_no_restarted_server` in `tests/cluster/test_repeated_orders.py`.

**The cost.** None beyond that of the other commands.
