# Clients left the only server that they could reach, and stayed with one that could not answer

**Found by.** Two independent testers (models).

**How it showed.** Behind a gateway that restarted within 2 s, Python raised `Unavailable`. And `query --pool DIR` asked a seed with a full disk for 35 s, while two other seeds were sound.

**The cause.** Python sent an address to the end of its list after any failure, behind hundreds that it had only heard of. `export` did the same. The command line turned to another seed only when a connection failed.

**The fix.** In Python, every third attempt goes to an address that was given or has answered. A download asks its first server every third time, and once more before it gives up. `PoolClient` turns to the next seed after each refusal with `Retry-After`, unless it is about a replay or a series.

**The cost.** If the given server hangs for good, a third of the attempts are spent on it.

**The test.** The last two of `tests/cli/test_commands_change_servers.py`, and the first of `tests/python/test_ways_to_a_pool.py`.
