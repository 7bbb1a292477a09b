# One silent server stalled all series, and their keepers held up its removal

**Found by.** An independent tester (a model).

**How it showed.** With one of four servers hung, a revoked token's 200 series kept twelve new ones waiting for over two minutes. With 600 whole series, `remove` of that server did not end in three minutes.

**The cause.** Each change to an order waited about 2 s for the silent server, although a majority had answered. A server publishes its changes one by one, in the thread that also starts its computations.

**The fix.** A change goes first to the working servers, and to all only if too few of those answer. The others learn of it when they compare their orders. The leader deletes a revoked token's series for at most a second at a time.

**The cost.** A server that is out of work hears of an order a few seconds later.

**The test.** `test_changes_to_orders_do_not_wait_for_a_server_that_is_away` in `tests/cluster/test_series_come_to_an_end.py`.
