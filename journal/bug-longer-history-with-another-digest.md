# A longer history could replace a step that had been shown

**Found by.** The work on [the unfinished redesign](the-unfinished-redesign.md).

**How it showed.** An independent review found it by reading. Faulty hardware spoils steps 10 and 11, which only the leader logs. The next epoch shows the true step 10. In a third
election the old leader's history is the longest, so the candidate takes its step 10, or puts its step 11 after the true one.

**The cause.** Answers to a poll were merged by their length alone, although a server's own log already let the later epoch decide between two digests.

**The fix.** If two answers give a step different digests, the one whose newest commit is from the later epoch wins, however short it is.

**The test.** `History.ALongerOneDoesNotReplaceAStepThatALaterEpochCommittedWithAnotherDigest`.

**The cost.** None.

**What is left.** A commit keeps the epoch that computed it. Suppose that two leaders in a row each log another digest of one step and fail before a majority has it, and that a third shows the first digest.
The second leader's commit then still counts as the later one in an election, until the run has gone on, and in that server's own log for good. A fix needs each answer and each record of the journal to say in which epoch its history was last accepted, and it has not been made.
`tests/known_issues/test_two_digests.py` shows the case in the rule for merging, and is expected to fail.
