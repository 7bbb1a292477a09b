# A server with a fast clock brought a deleted series back

**Found by.** An independent tester of the core (a model).

**How it showed.** A server that was two minutes fast died while it took an order. The client ordered again elsewhere, read the series and deleted it. When the first server returned, all servers had the series again.

**The cause.** An order's number is its server's date, or else just above all numbers that the server knows of. Nobody knew of the failed order, so the later one and its deletion had lower numbers.

**The fix.** The leader already asks a majority before it admits an order, and now tells them its number. A server learns the highest such number from the majority that it asks before it takes an order.

**The test.** `test_a_failed_order_from_a_fast_clock_does_not_undo_a_later_deletion` in `tests/cluster/test_series_lose_nothing.py`.

**The cost.** One optional field. The numbers are kept in memory only, so the case remains if that majority also restarts before the others' clocks have reached the number.
