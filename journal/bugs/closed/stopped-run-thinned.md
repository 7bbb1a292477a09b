# A run that had just been paused or replaced could lose a kept step

**Found by.** The examination of the simulator's seed 30840 at d7826af.

**How it showed.** The seed failed with "kept step 5 of simulated goes, though its branch shares it". No data was lost there. The operator had replaced the run and then resumed it, which withdraws the
replacement. The run had room for two kept steps, so its third pushed one out, with an alert. The referee [took it for a deleted run](../../changed-tests.md#a-run-whose-replacement-was-withdrawn).

The same history with slightly other timing does break a promise. `submit --replace` says which of the old run's kept steps stay as part of the branch, and a paused run is to lose none. Yet one could go a moment later.

**The cause.** A run stays active until its steps under way are committed. If one of those was a k-th step, and the kept steps were at their limit, it pushed out an old one. Only [a deleted run](deleted-run-thinned.md) was spared.

**The fix.** Only a run whose state is `running` is thinned.

**The test.** `RetentionPolicyTest.AStoppedRunIsThinnedOnlyOnceItIsResumed`, which was seen to fail without the fix.

**What it cost.** A run that is paused or stopped can exceed its number of kept steps by those that were under way, until it is resumed.
