# Python did not survive a server's death late in a long download

**Found by.** An independent tester of the clients (a model).

**How it showed.** A server was killed after 125 s of a slow answer, and no other was tried.

**The cause.** The patience also ran out while bytes arrived.

**The fix.** That time no longer counts.

**The test.** The first test of `tests/python/test_slow_transfers.py`.

**The cost.** None.
