# In a pool of up to three labs, a plain invitation can give one lab half of the votes

**Found by.** An independent tester who tried the suspicions of a review (a model).

**How it shows.** A lab that was invited without `--servers` starts as many servers as the others have together. Its loss then stops the pool.

**What is fixed.** [A lab cannot do this once three other labs have members.](bugs/one-lab-outvoted-the-pool.md)

**Why the rest stays.** A pool begins with one lab, and three labs with one server each cannot grow unless one has half of the votes for a while. Only the operator knows
how large each lab is meant to be, and a compulsory `--servers` would break every script that invites a lab.

**The test.** `tests/known_issues/test_votes_in_a_pool_of_three_labs.py`.
