# A redirection dropped the IDs of a query

**Found by.** An independent tester of the clients (a model).

**How it showed.** Behind a web server that sends port 80 to HTTPS, `sums(ids=[1, 2, 3])` counted all particles.

**The cause.** The requests library turns a redirected POST into a GET with no body.

**The fix.** The package follows no redirection, like the command line, and its error names the target.

**The test.** `test_a_redirection_is_not_followed` in `tests/python/test_what_is_asked.py`.

**The cost.** A script that relied on a redirection must give the final URL.
