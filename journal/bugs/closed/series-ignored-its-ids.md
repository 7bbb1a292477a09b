# A series of groups or of rotation curves ignored its IDs

**Found by.** An independent tester of the clients (a model).

**How it showed.** The single query refuses IDs, but the series took them and was about all particles. In Python, a series of `field` took three IDs for a point.

**The cause.** Nothing checked that the query reads the body.

**The fix.** The server refuses the first two, and the package the third.

**The test.** The second test of `tests/cluster/test_series_that_follow_groups.py`.

**The cost.** None.
