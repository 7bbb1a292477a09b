# A branch's list of snapshots did not wait for that of the parting step

**Found by.** The developers, by reading.

**How it showed.** Only in a unit test. A branch whose own period does not cover its first step lists its parent's snapshot of that step. While that was still to be written, `/v1/snapshots` said `pending: false`, so a script could take the list for complete.

**The cause.** `snapshots_pending` counted an ancestor's snapshots only before the branch's first step.

**The fix.** It counts those that the branch lists, by the same rule as the listing (`writer_of`).

**The test.** `src/query/answers/snapshots_test.cpp`, which fails without the fix.

**The cost.** None.
