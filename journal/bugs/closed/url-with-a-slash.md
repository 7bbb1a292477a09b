# A `--url` that ended in a slash broke failover and snapshots

**Found by.** An independent tester of the clients (a model).

**How it showed.** Python asked that server for `//v1/…`, and every later query failed with a 404.

**The cause.** Paths were appended to the URL as it was given.

**The fix.** The server strips the slash. So does the Python package, for servers that have not been upgraded.

**The test.** The last tests of `tests/cluster/test_defaults_and_patience.py` and of `tests/python/test_slow_transfers.py`.

**The cost.** None.
