# Python chose its run from a stale status

**Found by.** An independent tester of the clients.

**How it showed.** One server was paused while `submit --name job --replace` was carried out. A script then connected through it, and every query raised `NotFound`, although `job` existed.

**The cause.** The package took the run's ID from the status, which a server that is behind may answer from what it last knew. `wait` likewise took a stale `finished` for final.

**The fix.** `/v1/status?current=1` is answered only by a server that has caught up. The package asks so until it knows its run's ID, and before `wait` believes that the run has ended.
A first fix took no ID from any status. Another tester found that a script which had connected before the first submission could then turn to a later run.

**The test.** `test_a_stale_status_chooses_no_run_and_ends_no_wait`.

**The cost.** `connect` waits while the pool has no leader.
