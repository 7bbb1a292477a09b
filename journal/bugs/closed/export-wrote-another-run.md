# `export` wrote another run after its server had died

**Found by.** An independent tester (a model).

**How it showed.** An export of step 1 of the default run was under way. Another run became the default, and the command's server was killed. The command wrote the other run's 700 particles, and ended with status 0.

**The cause.** A download took the run's ID from its header only if no step was named. `record` never kept the ID, and `query` kept it only from a whole answer, so a server that died before it answered left the choice open. So did Python, if it had connected before the pool had a run.

**The fix.** Each command has one `RunRoutes` for all of its attempts, servers and stopped folders. It asks for the ID before the first request that may begin again elsewhere. A pin that names no run still follows the default, as the API promises, and a series' ID names its run.

**The cost.** One more request for the status, which needs a leader. `query` with a URL makes none, since it asks only that server.

**The test.** The first two of `tests/cli/test_commands_change_servers.py`, and the last of `tests/python/test_ways_to_a_pool.py`.
