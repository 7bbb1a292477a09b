# A server that had dropped its history lent its rank to a false one

**Found by.** A reading of the code. A unit test then showed it. It has not been seen in a pool.

**How it showed.** The operator has a server fetch its history anew, and an election comes before a leader has sent it. Another server has logged a spoiled digest for a step, which was never shown, and a third the digest that was.
If the candidate merged their answers in that order, the spoiled digest won.

**The cause.** Between two digests, [the later history epoch wins](longer-history-with-another-digest.md), and merged answers have the later of their two epochs. The server dropped its commits but kept its history epoch.
So whichever commits were merged with its empty answer took that rank.

**The fix.** The history epoch falls to the lowest value when the commits are dropped, in the journal too.

**The test.** `ThatHasForgottenItsHistoriesLendsItsEpochToNoOtherHistory` in `metadata_log_test.cpp`, which fails without the fix.

**The cost.** None.
