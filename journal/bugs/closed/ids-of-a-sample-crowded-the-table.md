# Lists of IDs timed out in a run that began from a sample

**Found by.** An independent review of 951aeee.

**How it showed.** With the IDs that `sample=0.5` had left, a list of 100,000 IDs got a 503 after 25 s, and pictures stalled while steps were indexed.

**The cause.** The table of IDs chose a bucket by the hash that had chosen the sample. All IDs fell into one part of it, so building and searching it
took quadratic time.

**The fix.** The table has a hash of its own, which also spreads the IDs of samples that earlier versions saved.

**The test.** `TheIdsOfASampleAreSpreadOverTheTable` in `src/query/holder/scan_test.cpp` counts the false matches that crowding causes.

**The cost.** One more round of hashing for each ID.
