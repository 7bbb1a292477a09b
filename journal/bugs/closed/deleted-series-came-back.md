# A deleted series came back with a returning server

**Found by.** A reviewer of the causes by reading, and then an independent tester (both models).

**How it showed.** A server was down while a series and 2,100 others were deleted. On its return the series was back on all servers.

**Cause.** Only 2,048 deletions were remembered.

**Fix.** The leader sums up the older ones in one record: every order up to a serial number is deleted, unless it is listed as spared. It
makes the list from a majority, which confirms no order that old meanwhile. A serial number alone would not do, since a server that had lost
a file could not tell an old living series from a deleted one.

**Test.** `test_a_series_stays_deleted_after_thousands_of_later_deletions` in `tests/cluster/test_series_lose_nothing.py`.

**Cost.** One more file, of 8 bytes for each series.
