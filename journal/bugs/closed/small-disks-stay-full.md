# Kept steps fill small disks for good

**Found by.** An independent tester of [the fix for unequal disks](room-stated-for-unequal-disks.md). Version 0.3.0 has both faults too.

**How it shows.** Three disks had 20 MB and two had 2 GB. Once the small ones were full, the crash of one large server stopped the run for 90 s at a time, and each such wait cost kept steps.
A second case, in which the only server of the second lab had the small disk, [is fixed](small-disk-lost-the-second-lab.md). With `--copies 3`, steps had two copies, which it did say.

**The cause.** Each server stores the kept steps that it has computed, and nothing moves them to a disk with more room. A full server gets no new steps, so the run goes on without it, and with no margin for a failure.

**What was done.** `submit` no longer counts room that the run could reach only by giving up its second lab or a copy. Thinning as soon as one needed disk is full was not adopted, since another program's files on one disk would then cost kept steps.

A second attempt planned the kept and recent steps for the room that `submit` had stated. The second lab's disk then stayed below 75% through 2,500 steps, but the test still failed: that lab had only a quarter of the last step.
The balancer gives a server at most one particle for each 1,400 bytes of its disk, and puts that limit before the second lab. The attempt was undone, since it kept 5 steps beside nearly empty disks and still broke the promise.

Moving kept steps to emptier disks would mend neither case. In the second, no other disk is in that lab. In the first, once a large server is gone, every step needs a copy on a small disk, so the pool must either wait or give up kept steps.

A third attempt, 36389888, tried that anyway: repair moved kept steps off any disk that was over 60% full. In one trial of the first case, the small disks were then full in 5 of 10 looks, where they had been full in all.
But the run made 13% fewer steps than its twin, and both stood still from about 10 s after the crash. It was undone.

The fix of the second case does not help the first, whose five labs can do without the small disks until a large one fails. Only planning for the room that is left after that failure would, and the pool would then keep a few steps beside nearly empty disks.

**The fix.** Kept steps are now planned for that room. Each disk counts only up to the size of the smallest one that the run needs, either for its copies or as its second machine after the loss of any one machine or lab.
`submit` states the same number. The first trial still filled the small disk, with recent steps and with thinned ones that stayed for their 45 s. So both are now only owed once a needed disk is tight.

**The tests.** `tests/cluster/test_unequal_disks.py`, and two tests of `DiskPlannerTest` about disks that a loss would make necessary.

**The cost.** A pool with only two large machines keeps about as many steps as if all of its disks were small. With three large ones in different labs nothing changes, but while one of them is down for over 90 s, the number of kept steps stops growing.

**A disk that is full already,** as after a lower `--disk`, was never emptied. A fourth attempt moves kept steps as the third did, but only off a disk that is over 75% full, and only to one that is below 60%.
The plan for kept steps keeps disks below that share, so a pool in its usual state should move nothing. The pace was not measured again.
In `test_a_small_disk_that_is_full_already_is_emptied`, such a disk leaves the list of full ones, and the run then goes on without one of its two large machines and keeps all its kept steps.

**What is left.** Only steps that have bases are moved, so a disk that is too full to compact its logs stays full. A disk that could not hold the run even when empty is ignored. In both cases the run waits if it loses one of two large machines.
By reading, clients' pins can still fill a small disk faster than their steps are moved, and so can a server that computes far more than its share. Neither was tried.
