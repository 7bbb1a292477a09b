# A deposed leader could go on with a server on an old disk

**Found by.** Writing [the model of the consensus](../../decisions/modelling-the-consensus.md). It has not been seen in the simulator or on real servers.

**How it showed.** A leads an epoch with B, which is draining. B and C elect another leader and confirm a change. C returns on an old disk, and joins A's epoch. A releases B, and confirms a change with C alone that lacks the other.

**The cause.** Every server of the tree must acknowledge an append, so B held up the deposed leader. But B was released as soon as the other participants were a majority, even if a newcomer made up that majority.
Only timing stood in the way: A had to miss B's silence, and to need no further answer from B.

**The fix.** A server is released only if those who stay, and have acknowledged the last confirmed append, are a majority (`may_leave_tree`).

**The test.** The model's planted bug `released_too_early` is the old rule. `ANewcomerCannotStandInForALeavingServerUntilBothHaveAcknowledgedOneAppend` tests the new one.

**The cost.** A drain that needs a newcomer for its majority waits until one step with that newcomer is committed.
