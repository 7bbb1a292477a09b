# No branch or replay began while the only server of the second machine was leaving

**Found by.** Seed 690 of the simulator at 871c7251.

**How it showed.** Two servers shared a machine, and the third was told to leave. It could not, since every step needs two machines. A branch then never made its first step, and neither did any replay.

**The cause.** A leaving server makes no copy of a branch's first step, and a branch starts once that copy is on two machines that stay.

**The fix.** While the servers that stay share one machine, a leaving one makes the copy too, and it counts. The run's own steps already had that rule.

**The test.** `RepairPlanTest.ALeavingServerCopiesForABranchOnlyIfTheOthersShareOneMachine`. We found the cause in the seed's log, and did not run that commit again with the fix.
