# A retried `pardon` lifted a newer bar

**Found by.** An independent tester who tried the suspicions of a review (a model).

**How it showed.** A faulty server was pardoned, and the reply was lost. It failed another audit, and the retry lifted that bar too.

**The cause.** A pardon lifts whatever bar there is, and the leader took the retry for a new one.

**The fix.** [Every signed order acts once](retried-command-acted-twice.md). That also covers `pardon --all` and `recheck --cancel`.

**The test.** `test_a_repeated_pardon_lifts_no_later_bar` in `tests/cluster/test_repeated_orders.py`.

**The cost.** None beyond that of the other commands.
