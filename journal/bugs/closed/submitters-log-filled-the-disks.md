# A submitter's recent steps filled the disks, and the main run waited

**Found by.** An independent tester of rights and limits (a model).

**How it showed.** Three small runs of a submitter with `--disk 16MB`, in which most particles changed server in each step, stopped the main run for over 20 s.

**The cause.** The limit counted three steps for a run, but its recent steps got room from the whole pool. That room was planned at 3.5 bytes a particle and step, although a change holds each migrant whole.

**The fix.** The plan counts the migrants of a run's last steps. A submitter's runs keep their recent steps only within what its limit leaves. The others are owed, and are recomputed on demand.

**The test.** `ASubmittersRecentStepsStayWithinItsLimit` and `RecentStepsInWhichAllParticlesMigrateCountAsWholeSteps` in `src/cluster/retention/storage_policy_test.cpp`.

**The cost.** A submitter near its limit waits longer for steps that are not the newest.

**What is left.** The log behind a run's newest step is shortened only when a disk is tight, so on roomy disks it can still take more than is counted.
