# A newcomer that has just been stopped lets another lab get half of the votes

**Found by.** An independent tester of the rule for small pools (a model).

**How it shows.** Three labs have a server each. A second server of one lab waits and is stopped, and one of another lab starts within 10 s. That one is enrolled alone, and its lab has two of four votes.

**The cause.** Labs that ask at about the same time may grow together, but each server is then enrolled by itself.

**What was tried.** Nothing yet. Both would have to join in one change of the members.

**The test.** `tests/known_issues/test_votes_after_a_stopped_newcomer.py`.
