# A waiting `query` turned to another run

**Found by.** An independent tester of the clients (a model).

**How it showed.** A command waited for a series of the default run. Another run became the default, and the server died. The command printed the other run's rows.

**The cause.** The change to another server repeated the whole command. Each poll also named the run as the user had.

**The fix.** From the first answer that gives the run's ID on, every request uses that ID. The ID of the series and the number of a pin to release also outlast the
change of servers.

**The test.** The last two tests of `tests/cli/test_query_answers.py`.

**The cost.** None.
