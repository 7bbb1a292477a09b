# `leave` succeeded, but its server stayed

**Found by.** `test_a_departure_copies_the_checkpoint_that_a_revocation_holds`, which failed now and then. After `leave a` and `leave b`, a step had one copy among the other three servers.

**The cause.** The first guess was a fault in the repair of such checkpoints. But the log of `a` had no line about stopping: it never left.
It had been the leader, and its answer came too late for its successor's prepare round. The successor took it for down, confirmed the repeated order at once, and sent the dismissal to a process whose number it did not know.
Then `a` joined again, and its copy counted when `b` left. Had the operator switched both off, as `leave` allows, one copy would have been left.

**The fix.** It is the same as for [removals](recent-step-gone-after-removals.md): a server that is outside the epoch counts as down only once it has had time to ask to join. The request also tells the leader which process to dismiss.

**The test.** `driftwell_sim --staged drained-leader`. Six of ten seeds failed before the fix.
