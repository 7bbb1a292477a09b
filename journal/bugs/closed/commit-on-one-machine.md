# A step was shown while its commit was on one machine only

**Found by.** An independent tester of the protocol.

**How it showed.** Two of three servers shared a machine, and the third had a slow disk. The power failed just as a step was shown. The third server's disk had the step's
slices, but not its commit, so the loss of one machine would have taken the step back.

**The cause.** A commit does not wait for the slowest disks to sync, as long as the others are a majority. That rule counted servers, and not machines.

**The fix.** The servers that sync must also be on two machines and in two labs, if the epoch's servers are.
A second tester then lost a confirmed `submit` with one machine, while the other was down. So orders about runs now wait for a second machine, if the pool has one.
Tokens, revocations and removals do not wait.

**The test.** `tests/cluster/test_slow_disks.py`.

**The cost.** If the only disk outside one machine or one lab is slow, every commit waits for it. While only one machine is up, no run can be submitted, paused or deleted.
