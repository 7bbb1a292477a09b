# A keeper that was dead or departing counted as a copy of a series

**Found by.** A reviewer of the causes by reading, and then an independent tester (both models).

**How it showed.** A minute after a keeper's death the rows were still on one server. No departure asked about series at all.

**Cause.** Only a keeper that was no longer listed counted as lost.

**Fix.** The leader has a series copied when its keeper has been silent for 20 s. A departure waits until the servers that stay have been
seen to hold the orders, and the rows that the leaver keeps. It is refused if that makes no progress for a minute. Rows that only a dead
server had hold up nothing, since they are computed again either way.

**Test.** `test_a_keeper_that_stays_away_is_replaced` and `test_a_keeper_goes_only_when_two_others_have_its_rows` in
`tests/cluster/test_series_lose_nothing.py`.

**Cost.** The leader calls the keepers every 3 s. A departure takes a few seconds more in a pool with series.
