# One crash during a wave of joins stopped the pool

**Found by.** An independent tester of elections and guests (a model).

**How it showed.** Three servers joined three, and the leader was killed as they stored their first append. The other five waited for it.

**Cause.** That append listed them as members before they could have seen a commit, so too few members were witnesses.

**Fix.** The leader enrols a voting newcomer only after an append that it took has been confirmed. That only narrows the leader's choices,
so the model's searches cover it unchanged.

**Test.** `driftwell_sim --staged wave-of-joins`.

**Cost.** Joining takes one more append.
