# Four answers that were not true: a 429, a 413, a confirmed pin and a silent pool

**Found by.** An independent test under stress, and leads that earlier tests had left.

**A large run had only 64 pinned steps.** With 1.6 million particles and disks that were 1% full, a third token's first pin got a 429. A limit on the number of a run's pins was applied to clients' pins,
which the room on the disks and the limits for each token already bound. It now applies only to brief pins. The test is `RetentionPolicyTest.ALargeRunHasAsManyPinsAsTheDisksHaveRoomFor`.

**A passing lack of room got a 413,** 27 times in one campaign, although the same server gave such an answer 6 s later at the median. Only other answers' room counted as passing.
We did not lengthen that list, since recent steps, replays, pins, snapshots and other programs' files can all go. A 413 now means that the answer would not fit on the empty disk.
The cost is a 503 where kept steps take the room for good, so its message also says how to ask for less. The test is `LargeAnswerTest.AFullDiskIsNoFaultOfTheRequest`.

**A pin in a run with `--copies 3` was confirmed with two copies** if only two machines answered, since repair calls a step complete once it has all the copies that it can get.
The confirmation now counts the enrolled machines. The cost is that such a pin answers 503 until the third machine is back or removed, although the step is held meanwhile.

**A lasting 429 through a folder ended with "the pool does not answer".** The command line kept no server's reason once it had tried them all. It now ends with the last reason.
`tests/cluster/test_true_refusals.py` has this case and the one before.

**One lead was no bug.** A queued branch answers 404 for its own first step. [It has not committed that step](bug-waiting-branch-refuses-its-past.md), which on another grid differs from the parent's, and the API guide says so.
