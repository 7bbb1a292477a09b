# One hung server stopped all snapshots for 5 s a run

**Found by.** An independent tester of storage (a model).

**How it showed.** With 60 runs that had snapshots and one paused server, a new run had no snapshot 120 s after its end.

**The cause.** The search for losses asked everyone about one run after another, and waited for the silent server each time. The same thread writes the snapshots.

**The fix.** A search or a handover waits for a silent server once, and then leaves it out.

**The test.** `test_a_hung_server_delays_snapshots_once_and_not_for_each_run` in tests/cluster/test_snapshots_stay_safe.py.

**The cost.** None.
