# A returning server waited for commits that were not coming

**Found by.** A test that failed now and then, `test_revoke_mends_a_server_that_was_given_a_false_history` in `tests/cluster/test_false_histories.py`.

**How it showed.** A server that lacked many commits fetched them, and then stayed out of the pool for six suspicion timeouts. In the test a hostile leader has raised the timeout to 7 s, so that was over 40 s.

**The cause.** The server asks for one piece of the commits after another. The leader answers the last request with no piece, since the server is no longer far behind, but the server went on waiting for one.
If it missed the epoch that was opening just then, and fell far behind again, it asked for nothing until that wait ran out.

**The fix.** The wait ends when the leader says that the server is not far behind.

**The test.** The test above showed it in one of 24 runs with over 500 steps. With a temporary patch that made the server miss the opening epoch, it failed six times of six without the fix, and passed six times with it.

**The cost.** None.
