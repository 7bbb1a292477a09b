# One wrong clock blocked the operator's commands

**Found by.** An independent review of 951aeee.

**How it showed.** With the first seed or the leader six minutes fast, `pause`, `token` and `remove` were refused.

**Cause.** The command line took one server's 401 as final, and the leader judged a signature by its own clock alone.

**Fix.** The command line tries the other seeds. Servers state their dates in polls and join requests, and a leader that finds a signature too old or
too early goes by the members' median.

**Test.** `tests/cluster/test_wrong_clocks.py`.

**Cost.** A new field in a server's status. No alert names the server with the wrong clock.
