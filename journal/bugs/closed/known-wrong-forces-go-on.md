# The pool went on committing forces that it knew to be wrong

**Found by.** An independent review of 951aeee.

**How it showed.** Two of five servers got faulty hardware in turn. The first was barred. The second failed its audit and went on working, and about 500 wrong steps were
committed in 20 s. `driftwell record` wrote the record to be cited with no word of any doubt.

**The cause.** At most a fifth of the pool can be barred, so that hostile servers cannot bar all honest ones. Beyond that there was only an alert. The same held for a dispute
that no third server could decide. The steps that were under way at any verdict were committed too.

**The fix.** At a verdict the leader gives up the steps under way, and no later epoch adopts them. A server that cannot be barred is marked in the cluster configuration,
and no epoch in which it is present computes a step. The status says so. The operator can stop it, remove it or pardon it. The run keeps the range of steps in doubt, which its
status, its record and its later branches show. A pardon does not take that away.

**The test.** The last two of `tests/cluster/test_bad_hardware.py`, and `RunListTest.ABranchIsInDoubtOnlyIfItLeavesItsParentAtADoubtfulStep`.

**The cost.** A second faulty server in a pool of under ten stops the run until somebody acts. Each verdict costs an epoch. The cluster configuration has two new fields.
Doubts that were raised before this version stay only in their alerts.
