# In a pool with thousands of runs, a revocation silenced one leader after another

**Found by.** The author of the fix (a model), in a pool of 4,000 runs of which about 700 had finished.

**How it showed.** After `revoke server`, each leader stood still for 5 to 26 s on a crowded machine, and was replaced. In one of two trials the command gave up before any leader had confirmed it.

**The cause.** The leader restores each run's kept steps as far as they fit, and counted the claims of all other runs anew for each. By reading, the command then also fetched the whole configuration once or twice for each run.

**The fix.** The leader keeps a running total of the claims. The command fetches the configuration again only for a run that needs a review.

**The test.** `HoldRestorationTest.ThousandsOfRunsTakeFewPassesOverThem`, for the leader alone. In one trial with the same pool, the leader stood still for 1.2 s and committed the revocation.

**The cost.** None. The command's later checks [are still slow](../open/thousands-of-runs-overload-the-leader.md) in such a pool.
