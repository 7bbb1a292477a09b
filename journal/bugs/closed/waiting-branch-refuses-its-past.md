# A branch that waited for its turn refused steps that it shares with its parent

**Found by.** An independent tester of the clients.

**How it showed.** A branch from step 20 was queued behind another run. Its tracks and its record answered 404, even up to step 10. Its history ended with step 19, which answered 410, although the step with which a history ends can always be asked for.

**The cause.** Those routes took for granted that a run with a past has a commit of its own. A branch commits its first step only when it gets the pool.

**The fix.** Until then its record has the steps before its first. Its tracks and its history end with the last of those that the pool stores for good.

**The test.** `test_a_branch_that_waits_for_its_turn_has_its_parents_steps`, which fails with release 0.4.0.

**The cost.** A waiting branch's history lacks the commits after that step, which the parent's history still shows. Its tracks need a round trip to the leader.

**What stays as it was.** The branch's first step answers 404 until it has committed that step, as for every run that has not begun. So did `latest`, [until later](latest-of-a-waiting-run.md). No answer under the branch's name has shown that step before.
