# Python gave up at one hung server, without asking a healthy one

**Found by.** An independent tester of the fixes (a model).

**How it showed.** `connect` with a hung and a healthy URL and `patience_s=10` raised `Unavailable`.

**The cause.** A server may be silent for 15 s before another is asked, and by then the patience had ended. The hung server also stayed first in the list, so by reading every later query failed in the same way.

**The fix.** A request tries three servers, or all that it knows, before it gives up. A server that has failed always goes to the end of the list.

**The test.** `test_a_hung_server_does_not_use_up_the_patience_for_a_healthy_one` in `tests/python/test_client.py`.

**The cost.** With a small patience, `Unavailable` can come two attempts later.
