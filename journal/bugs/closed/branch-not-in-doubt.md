# A faulty server's steps in a branch were not put in doubt

**Found by.** An independent tester of [the fix for known wrong forces](known-wrong-forces-go-on.md).

**How it showed.** A server joined at step 600 of a run, and then spoiled steps 72 to 141 of a branch from step 10. It was caught and barred, but there was no alert, and the branch's record named no step in doubt.

**The cause.** A run notes after which step each server joined, since it cannot have spoiled earlier ones. A branch took its parent's notes unchanged.

**The fix.** In a new branch no such note is later than its first step. A branch that an older version began keeps its notes, since they cannot be told from those of servers that joined the branch itself.

**The test.** `RunListTest.AServerThatJoinedTheParentLateCanSpoilAllStepsOfAnEarlyBranch`.

**The cost.** None.
