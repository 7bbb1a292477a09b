# Series that followed a run shut every other token out

**Found by.** An independent tester (a model).

**How it showed.** 128 researchers had two such series each. The next one's first series got a 429 for as long as the run lasted.

**The cause.** Each open series had a thread, so the pool took only 256, although the manual allows 16 to each token.

**The fix.** The pool takes 4,096. A server computes 128 at a time, and if more are waiting, a walk makes way when it has no committed step to read or has had 10 s. A series that has the row of every committed step is looked at only when that changes, or after 30 s.

**The cost.** If the computing server of an idle series dies, another takes over only at the series' next step, or after 30 s. A walk that is waiting for a replay keeps its place.

**The test.** `test_series_that_follow_a_run_leave_room_for_every_other_token` in `tests/cluster/test_series_come_to_an_end.py`. The full 4,096 were not tried.
