# Orders that came at once passed the limit on series

**Found by.** An independent tester of permissions (a model).

**How it showed.** A pool of threads got about 50 series under way, where 16 is the most.

**Cause.** Each server checked the orders that it had, and none that were on their way. A failed series that was ordered again was not
checked.

**Fix.** The leader admits every order, one at a time, and counts it for 30 s or until it is stored.

**Test.** `test_orders_that_come_at_once_stay_within_the_limit` in `tests/cluster/test_series_come_to_an_end.py`.

**Cost.** Two more rounds of messages for an order. A new leader does not know the orders that are on their way at that moment.
