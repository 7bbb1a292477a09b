# A revocation held a step that had long been deleted

**Found by.** An independent tester of the operator's tools.

**How it showed.** A branch began at its parent's first step, the parent was deleted, and the branch was replaced. After any `revoke`, the status said for good that a step lacked copies, and `remove` asked for `--force`.

**The cause.** A recoverable run asked for the first step of every ancestor, even of one with which it shares no step. That step had rightly gone with its run, and the revocation gave it a hold again.

**The fix.** An ancestor's first step counts only if it lies before the first steps of all its later descendants. A hold that is already there is dropped.

**The test.** `test_a_revocation_holds_no_step_of_an_ancestor_that_shares_none`. It fails with release 0.3.0.

**The cost.** None.
