# A series of groups that followed one dropped `since`

**Found by.** An independent tester of queries (a model).

**How it showed.** The order said `since=10`, and the rows had `since` 0 and other counts.

**The cause.** The parameter was taken out of the query unless that selected a group.

**The fix.** A query of `groups` keeps it too.

**The test.** `tests/cluster/test_series_that_follow_groups.py`.

**The cost.** Such series from 0.6 keep their rows, so delete them and order them again.
