# Python chose its run from a stale status

**Found by.** An independent tester of the clients.

**How it showed.** One server was paused while `submit --name job --replace` was carried out. A script then connected through it, and every query raised `NotFound`, although `job` existed.

**The cause.** The package took the run's ID from the status, which a server that is behind may answer from what it last knew. `wait` likewise took a stale `finished` for final.

**The fix.** The ID comes only from an answer that cannot be stale. `wait` has the server catch up before it believes that the run has ended.

**The test.** `test_a_stale_status_chooses_no_run_and_ends_no_wait`.

**The cost.** `connect` and `wait` make one more request. If the pool has no leader when a script connects, its first query settles which run is meant.
