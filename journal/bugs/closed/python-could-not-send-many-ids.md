# Python could not send 100,000 IDs over a slow uplink

**Found by.** An independent tester of the clients (a model).

**How it showed.** At 500 kbit/s every attempt ended after 3 s.

**The cause.** The time for connecting also limited the one write of the whole body.

**The fix.** A large body is written in pieces, each of which may take 15 s.

**The test.** The second test of `tests/python/test_slow_transfers.py`.

**The cost.** For such a query, a dark server costs 15 s and not 3.
