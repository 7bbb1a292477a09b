# Three answers that were not true: a 429, a 413 and a silent pool

**Found by.** An independent test under stress, and leads that earlier tests had left.

**A large run had only 64 pinned steps.** With 1.6 million particles and disks that were 1% full, a third token's first pin got a 429. A limit on the number of a run's pins was applied to clients' pins,
which the room on the disks and the limits for each token already bound. It now applies only to brief pins. The test is `RetentionPolicyTest.ALargeRunHasAsManyPinsAsTheDisksHaveRoomFor`.

**A passing lack of room got a 413,** 27 times in one campaign, although the same server gave such an answer 6 s later at the median. Only other answers' room counted as passing.
We did not lengthen that list, since recent steps, replays, pins, snapshots and other programs' files can all go. A 413 now means that the answer would not fit on the empty disk.
The cost is a 503 where kept steps take the room for good, so its message also says how to ask for less. The test is `LargeAnswerTest.AFullDiskIsNoFaultOfTheRequest`.

**A lasting 429 through a folder ended with "the pool does not answer".** The command line kept no server's reason once it had tried them all. It now ends with the last reason.
`tests/cluster/test_true_refusals.py` has this case.

**Two leads were no bugs.** A queued branch answers 404 for its own first step. [It has not committed that step](waiting-branch-refuses-its-past.md), which on another grid differs from the parent's, and the API guide says so.

A pin in a run with `--copies 3` is confirmed with two copies, but only while no third machine answers. The run's commits then have two as well, and repair adds the third when it can.
In ec81bd39 we made the confirmation wait for that machine. A pool of three could then confirm no pin while one server was paused, which `test_a_late_release_ends_no_newer_pin` relies on.
Three copies would have been less available than two, so we undid that. The guide now states the rule.
