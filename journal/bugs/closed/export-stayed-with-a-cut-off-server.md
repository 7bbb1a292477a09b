# `export` stayed with a server that was cut off

**Found by.** An independent tester of the clients (a model).

**How it showed.** It failed after 32 s, while both other servers answered.

**The cause.** The first server's 503 counted as the pool's answer, and servers whose state it did not know were left out.

**The fix.** That 503 counts only if the server is in touch with the pool, and servers of unknown state are tried too.

**The test.** `tests/cluster/test_export_through_another_server.py`.

**The cost.** None. The command still waits for the first server for about 30 s.
