# A longer history could replace a step that had been shown

**Found by.** The work on [the unfinished redesign](../../decisions/the-unfinished-redesign.md).

**How it showed.** An independent review found it by reading. Faulty hardware spoils steps 10 and 11, which only the leader logs. The next epoch shows the true step 10. In a third
election the old leader's history is the longest, so the candidate takes its step 10, or puts its step 11 after the true one.

A second case needs no longer history. Two leaders in a row each log another digest of one step, and fail before a majority has it. A third shows the first digest.
The second leader's commit then counted as the later one in an election, and in that server's own log for good.

**The cause.** Answers to a poll were merged by their length alone. A server's own log went by the epoch of each commit, but a leader may show a commit that it has inherited from an earlier epoch.

**The fix.** Each journal and each answer states its history epoch: the latest epoch with whose leader's commits it agrees (`state/disputes.h`). Between two digests the later history epoch wins,
however short its history is. None of the loser's later commits is taken.

**The tests.** `History` in `disputes_test.cpp`, the simulator's `two-digests`, and the planted bug `disputes-by-the-commits-epoch`.

**The cost.** A new field in the journal's records and in the answers to polls. For a journal of an older version, the epoch of its configuration stands in.
