# A power cut lost the rows of whole series

**Found by.** [The campaign with seed 9317](../../trials/checking-guests-series-and-submitters.md#what-broke), before series were released.

**How it showed.** After a power cut of the whole pool, 11 of 12 finished series answered 503, and were replayed only once a client asked.

**The cause.** Rows were never synced, on the grounds that they can be computed again. In a long run that takes days. For the same reason nobody replaced a lost copy, so two keepers that lost their disks weeks apart had the same effect.

**The fix.** A file's last row counts only once the file and its name are synced, so both keepers have synced before a series is called whole.
A keeper whose file is missing or too short opens the series again, and so does the leader if a keeper has left the pool. The rows are then copied from the other keeper.

**The tests.** `tests/faults/test_series_power_cut.py`, and `test_a_keeper_that_has_lost_its_rows_gets_them_back_unasked` in `tests/cluster/test_series.py`.

**The cost.** Two syncs for each copy of a series, on threads for which no step waits. We did not sync the rows of an open series as they come: that would compete with every step for the disk, and an open series makes up for lost rows unasked.
Rows that rot without a change of size are still noticed only when they are read.
