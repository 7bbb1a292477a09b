# A removal went by an old verdict, and took the last copies of snapshots

**Found by.** An independent tester of the catalogue of snapshots (a model).

**How it showed.** `remove` copied a server's files, and then waited 45 s for recent steps to expire. Meanwhile two other servers got new disks, one after the other. The removal succeeded, and 6 of a deleted run's 15 files were lost with its disk.

**The cause.** The verdict that a leaver's files were safe lasted until the departure ended.

**The fix.** That verdict names the servers and processes among which it was made. Once one has gone or started again, the files are listed and copied anew.

**The cost.** One more listing for each such change during a departure.

**The test.** `tests/cluster/test_disk_lost_during_a_removal.py`.

**What is left.** By reading, the verdict on the digests of thinned steps is not renewed either. Every working server copies those, and no loss has been shown.
