# Series with long lists of IDs are refused within a token's limits

**Found by.** An independent tester (a model).

**How it shows.** A token may have 1,000 series, but its sixth with 100,000 IDs gets a 413. A token's lists may take 8 MiB as text, and the pool's 64 MiB. The pool also keeps only 10,000 series of all tokens together.
The refusal names the limit.

**Why it stays.** Every server has every order in memory and on its disk, with its list. A token's 1,000 such lists would take 1.4 GB on each of them.
The lists would have to move to a series' two keepers, and so could no longer be stored by a majority with the order. That has not been tried.

**The test.** `tests/known_issues/test_series_with_long_lists.py`.
