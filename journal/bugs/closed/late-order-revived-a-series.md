# An order that its client had given up revived a deleted series

**Found by.** An independent tester with a record of clients' requests (a model), in three of three trials.

**How it showed.** Python's link to one server was dead for 20 s. It ordered the series through another, read it and deleted it. The kernel then delivered the first request, and the series was back.

**The cause.** A deletion checked that its client was still waiting, and an order did not.

**The fix.** An order now does, at no cost. A proxy that holds a request and keeps its connection open can still revive a series.

**The test.** `test_an_order_whose_client_gave_up_makes_no_series` in `tests/cluster/test_series_lose_nothing.py`.
