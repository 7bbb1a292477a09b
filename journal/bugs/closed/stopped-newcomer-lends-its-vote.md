# A newcomer that has just been stopped lets another lab get half of the votes

**Found by.** An independent tester of the rule for small pools (a model).

**How it showed.** Three labs have a server each. A second server of one lab waits and is stopped, and one of another lab starts within 10 s. That one is enrolled alone, and its lab has two of four votes.

**The cause.** Labs that ask at about the same time may grow together, but each server was then enrolled by itself. The rule was applied to requests, and not to the change of the members.

**The fix.** The leader applies the rule to each change of the members (`catalog/lab_votes`), so two newcomers that need each other's votes are enrolled together or not at all.
An admission lapses after 10 s of silence. A newcomer that has lost its partner is then left out of the epoch, and waits as before.

**The tests.** `test_a_stopped_newcomer_lets_no_lab_get_half_of_the_votes` stops the partner before and after the two requests have overlapped. `VoteBalanceTest` has the timing.

**The cost.** A partner that stops just after both were admitted costs one new epoch. Until then the survivor works without a vote. A leader of 0.6 does not apply the rule.
