# After a revocation, the keepers of a replaced run's series could not leave

**Found by.** An independent tester of the operator's tools (a model), in the first fixes after release 0.6.

**How it showed.** In a healthy pool, `leave` and `remove` each waited a minute and then failed, saying that too few servers could keep the rows of its series.

**The cause.** A revocation voids all rows, and a replaced run's series is not computed again. The departure waited for copies of rows that the server itself no longer had.

**The fix.** A server that answers that it has none of a series' rows owes no copy of them. This costs one call for each of its series.

**The test.** `test_rows_that_a_revocation_has_voided_hold_up_no_departure` in `tests/cluster/test_series_lose_nothing.py`.
