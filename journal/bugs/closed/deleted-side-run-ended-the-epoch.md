# Deleting a side run could end the epoch of all runs

**Found by.** The simulator in CI, with seed 2 of `side-by-side` at af502107.

**How it showed.** 40 ms after a side run's deletion, a server reported that the parent of one of its slices was not held, and gave the epoch up. No data was lost, but every run had to recover.

**The cause.** A server writes the records of all runs in one batch. It had found the record's parent held, and the store dropped the deleted run before the batch was written.

**The fix.** Records whose parent has been let go are left out, and the rest of the batch is written. A parent that the store has lost is still a failure.

**The test.** `StoreWorkerTest.ALateRecordOfADeletedRunIsNoFailure`.

**The cost.** None.
