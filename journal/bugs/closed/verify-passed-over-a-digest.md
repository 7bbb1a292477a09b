# `verify` passed a record with a false digest

**Found by.** An independent tester of the clients.

**How it showed.** A record listed step 3 twice, first with a false digest, and was verified.

**The cause.** Only the last digest of a step was kept.

**The fix.** A record with two digests for one step is refused as damaged.

**The test.** `test_verify_refuses_two_digests_for_one_step`.

**The cost.** None.
