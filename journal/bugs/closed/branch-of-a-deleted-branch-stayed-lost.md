# A branch of a deleted branch at the same step was never restored

**Found by.** An independent tester of the storage.

**How it showed.** Run b branched from step 10 of a, c from step 10 of b, and b was deleted. When c lost all of its steps, it answered 503 for ever, while an alert said that it was being recomputed.

**The cause.** The search for a source of a first step looked only one generation up, where nothing was held.

**The fix.** It goes on through all ancestors that begin at that step. The particles are then rounded to each grid that those have had, in turn.

**The test.** `test_a_branch_of_a_deleted_branch_at_the_same_step_comes_back`. Its case with new grids fails with release 0.3.0. The other passed there in one try, although the tester's like script fails.

**The cost.** None.
