# A nearly full disk stopped checkpoints, and the history grew without bound

**Found by.** An independent review of 951aeee.

**How it showed.** With one disk of three nearly full, a run completed no checkpoint in 12,000 steps, and every server held all of its commits.

**The cause.** A checkpoint was complete only with three copies, and no other began meanwhile. None began at all while a third of the disks were crowded. The history was thinned only up to the last complete checkpoint.

**The fix.** A checkpoint is complete when it has at least two checked copies and no disk has room for another. Crowded disks no longer hold a checkpoint back, since it replaces the last one and `submit` has counted the first. Only a run of under 2,000 steps does without its first while that does not fit. The history is thinned whatever the checkpoints do.

**The test.** `test_checkpoints_go_on_while_one_disk_of_three_is_full`, `RetentionPolicyTest.ARunGetsCheckpointsOnCrowdedDisks` and `TheHistoryIsBoundedEvenIfNoCheckpointIsEverCompleted`.

**What it cost.** While disks are full, a checkpoint with two copies can replace an older one with three.
