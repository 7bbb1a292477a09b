# One lab with a plain invitation could stop the pool

**Found by.** An independent tester who tried the suspicions of a review (a model).

**How it showed.** Three labs had a server each. A fourth started three and switched them off, and the pool had no majority.

**The cause.** An invitation without `--servers` allowed any number of votes.

**The fix.** The leader lets no server with such an invitation bring its lab to half of the votes, if three other labs have members. Servers that ask together are
counted together. One that is held back waits for two minutes, since the other labs may be starting too, and is then refused with the reason. A default limit in the
invitation was weighed first. It would also have counted guests, and is not known before the pool has started. [Smaller pools were
protected later.](votes-in-a-small-pool.md)

**The test.** `VoteBalanceTest`, and the first test of `tests/cluster/test_defaults_and_patience.py`.

**The cost.** Such a lab needs an invitation with `--servers`. A server that waits says only that it has found no leader.
