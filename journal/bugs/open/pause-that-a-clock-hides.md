# A server whose clock has not counted a pause answers from an old view

**Found by.** The author of [an earlier fix](../closed/woken-server-answers-from-a-deleted-run.md) (a model), by reading. A test with a shifted clock has since shown it.

**How it shows.** A hypervisor stops a machine, and hides that time from `CLOCK_BOOTTIME`. Meanwhile a run is deleted, and another gets its name. For a moment after it wakes, the server answers requests for that name from the deleted run.
The answer has the deleted run's ID. The command line with a pool's folder, and Python, ask the leader for the ID first, so they do not turn to the wrong run.

By reading, a link whose delay grows smoothly to seconds ages a view in the same way. And a leader and a follower that are cut off and paused together could be [late to doubt their tokens](../closed/new-token-got-a-401.md).

**Why it stays.** Nothing on that server differs from a server that was never paused, so only a round trip for each request can tell.
We tried that: every request that does not give its run's ID waited for a read barrier. The test then passed in three runs of three.

| A query for `sums`, on a follower of three servers on one busy machine | Median of 200 |
|---|---|
| By ID, without the barrier | 1.4 ms |
| By name, with the barrier | 249 ms |

Each barrier is also an append to every server, and needs a leader. That breaks the promise that a query about a step need not wait for an election, and two tests of the query service failed.
To ask a majority in place of the leader would keep that promise, but costs 300 messages for each such query in a pool of 600. That was not built.

**The test.** `tests/known_issues/test_pause_that_a_clock_hides.py`.
