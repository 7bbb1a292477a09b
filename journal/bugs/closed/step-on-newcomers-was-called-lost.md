# A step on servers that were just joining was called lost

**Found by.** The simulator, with seed 6104813 at a412eb5d.

**How it showed.** Three servers joined a pool of two. An alert then said that kept step 3 was lost, though nothing had harmed it.

**The cause.** An inventory asks the servers of the committed plan for the steps in the leader's log. While an append is under way, that log is a step ahead of the plan.
That step was the first with slices on the newcomers. The survey that follows asks all members, but the newcomers were none yet.

**The fix.** No inventory begins while an append is under way to a server that the committed plan lacks.

**The test.** `driftwell_sim --staged inventory-as-servers-join`. Without the fix, seeds 1, 5 and 11 of the first 60 fail. With it, 120 seeds pass, and so does 6104813.

**What failed.** A first form of that test had 100 ms between labs. With and without the fix, about a sixth of its seeds failed in the simulator's closing check, with "the pool does not take a revocation".
In the one seed that we read, that check sent a new revocation every 100 ms, and the pool refused each as overtaken by a later one. The test now has 30 ms between labs, and the check is unchanged.

**The cost.** An inventory can begin one append later.
