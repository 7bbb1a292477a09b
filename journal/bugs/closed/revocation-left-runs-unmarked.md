# In a pool with thousands of runs, a revocation left some without their mark

**Found by.** The author of the fix (a model), by reading. It was not shown on real processes.

**How it showed.** P422 makes every run's steps `unconfirmed` after a server's revocation. With more than about 1,300 runs that had begun, those with the highest IDs had no such mark.

**The cause.** One note lists each run's newest step, and its readers stopped after 32 kB. That limit dated from when a pool held 500 runs.

**The fix.** The limit now covers 4,500 runs. A reader looks up only the lines that it needs, since a list of all runs asks once for each.

**The test.** `UnconfirmedSteps.AreNotedForEveryRunOfAFullPool`.

**The cost.** None. A server of 0.6 still reads only 32 kB.
