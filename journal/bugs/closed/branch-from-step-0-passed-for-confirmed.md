# A branch from an unconfirmed step 0 passed for sound

**Found by.** An author of the fixes after release 0.6 (a model), by reading.

**How it showed.** After a revocation, a model's step 0 was unconfirmed, but a branch from that step had no mark.

**The cause.** A revocation notes the steps from 1 on, and step 0 was added only to a span that was not empty.

**The fix.** Such a branch takes the standing of step 0 from the first run of its line, until a recheck of either confirms it.

**The test.** `RecheckTest.ABranchFromAnUnconfirmedStep0IsUnconfirmed`. It has not been tried on a real pool.
