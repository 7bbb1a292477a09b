# A series joined two releases' answers

**Found by.** An independent tester (a model).

**How it showed.** A series of `profile` with `mean=potential` was under way in an upgrade from 0.7. Its curve jumped by 4%, with no mark, and the same request gave the same rows again.

**The cause.** A row counted as a pure function of its order and its step, but releases define some queries differently.

**The fix.** A series' state names the release of its rows, and another release [computes all of them again](../../decisions/series-across-releases.md) before it adds one.

**The cost.** After an upgrade, each series that is under way or is ordered again costs its replays once more, and room for a second file of rows meanwhile. The state has two new fields.

**The test.** `tests/cluster/test_series_of_two_releases.py`, and `NoLateNewsBringsTheRowsOfAnEarlierReleaseBack`.
