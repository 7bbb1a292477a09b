# The rows of another series were served

**Found by.** An independent tester of damaged files (a model).

**How it showed.** One file of rows was given the contents of another. That server answered with them, and another copied them.

**Cause.** A row's checksum did not cover its series.

**Fix.** It covers the series' ID. Rows without it still count if release 0.6 accepted the series, or had its order on this server.
A first version went by who had accepted it alone. A tester (a model) showed that this dropped what keepers of 0.6 had written in a
half-upgraded pool.

**Test.** `test_the_rows_of_another_series_are_never_served` in `tests/cluster/test_series_lose_nothing.py`, and a test in
`src/query/series/row_file_test.cpp`.

**Cost.** Two files that 0.6 wrote for its own series can still be confused, since nothing in them tells them apart. Deleting such a series
and ordering it again ends that.
