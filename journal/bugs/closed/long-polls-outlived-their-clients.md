# Long polls outlived their clients

**Found by.** An independent tester of load (a model), in 0b7dbf46.

**How it showed.** Three tokens each hung up on 256 requests for `history?wait=60`. Every researcher then got a 429 for 52 s.

**The cause.** The wait ignored the request's cancellation, so it kept its thread and its place.

**The fix.** The wait looks at the cancellation twice a second (`query/client_wait.h`). The wait for a pin's copies, of at most 20 s, and that for an answer which another request is computing still do not.

**The test.** `test_a_long_poll_ends_when_its_client_hangs_up` in `tests/cluster/test_long_polls.py`, which fails on 0b7dbf46.

**The cost.** Each long poll wakes twice a second.
