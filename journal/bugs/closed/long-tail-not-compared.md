# Spoiled commits could stay in a returning server's history

**Found by.** A reading of `state/disputes.cpp`. The simulator then showed it.

**How it showed.** Faulty hardware spoils a step, and only one server logs it and its successors before the epoch ends. The pool computes the true steps and shows them. When the server returns, it keeps the first of the spoiled commits for good,
and gives their digests to clients. This needs an append of more than four commits.

**The cause.** A returning server was sent the commits from four steps before the end of its own history, since no more than four steps run ahead of the last commit. But a new leader may adopt up to eight finished steps,
and four more run ahead of those, so one append can hold twelve. The earlier ones were never compared, yet the server's [history epoch](longer-history-with-another-digest.md) rose as if they had been.

A candidate had a like fault. Answers hold commits only of the runs that the question names. A candidate that learned of a new run from them took their history epoch without that run's commits,
and would have lent it to a spoiled history in its next poll. This case was found by reading alone.

**The fix.** The last twelve commits are compared, a number that now follows from the two limits. A candidate takes no history epoch from answers that tell it of a new run. It asks again in any case.

**The tests.** The simulator's `spoiled-tail`, of which all ten seeds failed without the fix. For the candidate there is only a unit test of the rule, in `disputes_test.cpp`.

**The cost.** Each answer to a poll, and the first append that a server gets, carries up to eight more commits for each run, which is a few kilobytes.
