# `leave` made no second copies of snapshots

**Found by.** An independent tester who recorded what clients saw (a model).

**How it showed.** `leave NAME` succeeded in 2 s, and 30 s later ten files had one copy in the pool. With one more server killed, all five snapshots were missing.

**The cause.** The handover copied only the files of which no other copy stayed, and repair waits an hour for a server that is absent.

**The fix.** A departure that an operator has ordered is safe only once a listing shows each file in two labs that stay, or on two machines if one lab stays. If the server is down, the copies are made from the other holders. A server that gets SIGTERM may only be restarting, so one copy elsewhere is still enough for it.

**The test.** `test_a_departure_leaves_two_copies_of_every_file` in tests/cluster/test_snapshots_stay_safe.py, and `TwoCopiesInOnePlaceCountAsOne`.

**The cost.** `leave` and `remove` take as long as copying the server's snapshots does.
