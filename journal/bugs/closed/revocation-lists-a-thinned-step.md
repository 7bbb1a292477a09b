# After a revocation, a step that was thinned out is reported as lost (fixed)

**Found by.** The simulator, with seed 83685. Version 0.4.0 fails with the same seed and message.

**How it shows.** An alert says "Kept step 5 of run simulated is lost", and that it will be recomputed when the disks have room. No fault has destroyed a copy.
The step is indeed gone, but the pool had let it go on purpose, and had said so.

**The cause.** The trace shows this order of events.

1. Four of the five disks fill up. At 18.45 s the leader thins out the kept steps, with the usual alert, and step 5 is no longer held.
2. At 19.68 s a revocation makes the leader rebuild the configuration. The new hold covers every fifth step again, and the alert about thinning goes, although the disks are still full.
3. The next inventory finds only an empty slice of step 5 on the leader's four followers, and at 19.91 s the leader reports the step as lost.

A revocation is meant to bring back thinned steps that the room allows, since nothing tells an honest leader's thinning from a hostile one's ([security](../../../docs/concepts/security.md)).
The leader saw room for them because it plans kept steps by the size of the disks, and not by what fills them at the moment.

**The fix.** The revocation notes which steps it holds again. Until an inventory has found such a step, the alert says that it had been let go, and is not back yet. After that, a loss is called a loss.

**What else was considered.** A revocation on crowded disks could leave the thinned steps alone. But a hostile leader can crowd the disks, and its thinning would then outlast its revocation. The alert would also have stayed false wherever there is room.

**The tests.** `HoldRestorationTest.ItNotesWhichKeptStepsHadBeenLetGo` and `ReplayListTest.AStepThatIsKeptAgainIsCalledLostOnlyAfterItHasBeenBack`. They replace the seed, whose history changes with any change to the messages.
The referee now lets a step that it saw thinned out be missing until it is back. It still requires that the step comes back, and that no alert calls it lost.
