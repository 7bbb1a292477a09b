# In a pool of up to three labs, a plain invitation could give one lab half of the votes

**Found by.** An independent tester who tried the suspicions of a review (a model).

**How it showed.** A lab that was invited without `--servers` started as many servers as the others had together. Its loss then stopped the pool.

**The cause.** [The first fix](one-lab-outvoted-the-pool.md) applied only beside three other labs, since three labs with one server each cannot grow by one server without giving a lab half.

**The fix.** They can grow by two, so the leader admits two waiting servers of different labs together. The rule now holds in every pool: such a lab has one vote, and more only while it stays under half.
One exception cannot be avoided. A pool begins with one lab, and of two labs one always has half. So the founding lab, which is that of the oldest member, grows freely until a third lab has a member, and keeps what it has then.
If one of two servers that were admitted together dies before it is enrolled, the other's lab has half until one more joins.

**The tests.** `VoteBalanceTest` and `tests/cluster/test_votes_in_a_pool_of_three_labs.py`.

**The cost.** A script that gives a lab half of a pool needs `--servers`, as three tests did. So does one that starts the labs in turn, and waits for each to be whole.
