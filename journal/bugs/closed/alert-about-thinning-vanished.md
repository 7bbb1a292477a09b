# The alert about thinning could vanish while its run existed

**Found by.** An independent tester of storage (a model).

**How it showed.** 260 thinned runs crowded it out, and a branch lost it with its deleted parent.

**Cause.** It was a stored message, of which the pool keeps 256, and only an advancing run raised it again.

**Fix.** Servers compute it from the slots of each run and its ancestors. The leader still stores one for its log and for servers of 0.6.
In a full list the most numerous kind of alert gives way, and takes no more, so alerts cannot evict each other for ever.

**Test.** `test_a_branch_has_the_alert_of_its_deleted_parent` in `tests/cluster/test_alerts_follow_their_runs.py`, and
`src/cluster/consensus/alert_list_test.cpp`.

**Cost.** `pardon --all` no longer hides it.
