# The wrong steps of a branch were not named as doubtful

**Found by.** An independent tester of hangs and audits.

**How it showed.** A server joined when a run was at step 600, and computed wrong forces in a branch from step 10. It was barred, but no alert and no record named any step of the branch.

**The cause.** A branch copied from its parent the step after which each server had joined. So only the branch's steps after 600 counted as that server's.

**The fix.** In a branch, that step is at most the branch's first. A branch that an older version made keeps the parent's numbers.

**The test.** `RunListTest.AServerThatJoinedTheParentLaterPutsAllOfABranchsOwnStepsInDoubt`.

**The cost.** None.
