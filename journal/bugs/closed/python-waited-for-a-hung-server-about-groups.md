# Queries about groups never left a hung server

**Found by.** An independent tester of the clients (a model).

**How it showed.** With one of three servers paused, `groups()` raised `Unavailable` after 243 s and one attempt.

**The cause.** The silence that such a query may keep is longer than the default patience.

**The fix.** While it waits for the header, the package asks for a sign of life every 15 s, and turns to another server if none comes in 12 s. A server that hangs in the
middle of the body still costs the whole silence.

**The test.** `test_a_query_about_groups_leaves_a_hung_server_and_waits_for_a_slow_one` in `tests/python/test_what_is_asked.py`.

**The cost.** A thread for each such query.
