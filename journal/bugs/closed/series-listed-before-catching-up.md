# A server listed series before it had caught up

**Found by.** An independent tester of clients' records (a model).

**How it showed.** For 0.7 s after a start on a backup, a server listed deleted series and lacked accepted ones.

**Cause.** Orders spread apart from the metadata log, and the list and the rows went by the server's own.

**Fix.** Both compare with a majority first.

**Test.** `test_a_server_on_an_old_disk_lists_only_what_is_true` in `tests/cluster/test_series_lose_nothing.py`.

**Cost.** One round of small messages for each request about a series.
