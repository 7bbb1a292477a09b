# Rows that release 0.6 wrote can be swapped unnoticed

**Found by.** A review of the fixes after release 0.6 (a model).

**How it shows.** If somebody puts one series' file of rows in the place of another's, and release 0.6 wrote both, the pool serves those rows. Later releases have the series in each row's checksum.

**Why it stays.** No check is possible. Such a row holds only the query's answer, so the file has the very bytes of a sound one. To name the rows at the upgrade would only seal a swap that came before it.
To compute them again is the only proof. That [gives this release's answers](../../decisions/series-across-releases.md) in place of the stored ones, so the pool does it only when their owner orders the series again.

**The test.** `tests/known_issues/test_rows_that_name_no_series.py`.
