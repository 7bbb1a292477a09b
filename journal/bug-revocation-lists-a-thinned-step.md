# After a revocation, a step that was thinned out is reported as lost (open)

**Found by.** The simulator, with seed 83685. Version 0.4.0 fails with the same seed and message.

**How it shows.** An alert says "Kept step 5 of run simulated is lost", and that it will be recomputed when the disks have room. No fault has destroyed a copy.
The step is indeed gone, but the pool had let it go on purpose, and had said so.

**The cause.** The trace shows this order of events.

1. Four of the five disks fill up. At 18.45 s the leader thins out the kept steps, with the usual alert, and step 5 is no longer held.
2. At 19.68 s a revocation makes the leader rebuild the configuration. The new hold covers every fifth step again, and the alert about thinning goes, although the disks are still full.
3. The next inventory finds only an empty slice of step 5 on the leader's four followers, and at 19.91 s the leader reports the step as lost.

A revocation is meant to bring back thinned steps that the room allows, since nothing tells an honest leader's thinning from a hostile one's ([security](../docs/security.md)).
Why the leader saw room for them on these full disks was not traced. The simulator's referee excuses a loss only after damage to a disk, so it would also object where there is room.
The simulation ends at the alert, so it does not show whether the step comes back.

**What was tried.** Nothing. It was found after the last change to the code.

**The test.** `tests/known_issues/test_thinned_step_after_a_revocation.py`, which is expected to fail.
