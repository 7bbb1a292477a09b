# Python's download gave up when one server died

**Found by.** An independent tester of the clients.

**How it showed.** `run.download(files)` raised `Unavailable` after a listed server had died, though the pool listed the same snapshot on
other servers.

**Cause.** It asked for a new list only after a 404 or a 410.

**Fix.** It does so too once it has waited `patience_s` for the server.

**Test.** `test_a_download_goes_on_from_another_server` in `tests/python/test_client.py`.
