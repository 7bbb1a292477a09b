# A series of no IDs was about all particles

**Found by.** An independent tester of the clients (a model).

**How it showed.** With an empty list or file of IDs, every row counted all particles.

**The cause.** A server cannot tell an empty body from none.

**The fix.** Both clients refuse an empty list, as a single query does.

**The test.** `test_a_series_of_no_ids_is_refused` in `tests/cli/test_query_answers.py` and in `tests/python/test_what_is_asked.py`.

**The cost.** None.
