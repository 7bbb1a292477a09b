# The example alerts fired for a healthy pool, and not for a dead one

**The cause.** The rules counted series, as if every server were scraped, while the guide scrapes two. Two followers of a healthy pool of five thus gave `NoLeader` and `MajorityAtRisk`.
When all series ended, no rule had anything to compare. `driftwell_alerts` also left out the alerts about snapshots, and the rules about runs saw only the default run.

**The fix.** Each server exports whether the pool has a leader, how many members take part, and sums over all runs. New rules cover absent series and unreadable steps.
The status and the metrics get their alerts from one function.

**The test.** `tests/cluster/test_example_alerts.py` gives real scrapes to `promtool`, of a pool that is healthy, short of two servers, and without a majority.
