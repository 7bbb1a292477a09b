# A small disk cost steps their second lab, and the status did not say so

**Found by.** An independent tester of [the fix for unequal disks](room-stated-for-unequal-disks.md) (a model).

**How it showed.** The only server of the second lab had 20 MB, and the others 2 GB. Most slices of new steps lay in the first lab alone, while `short_of_copies` was 0.

**The cause.** The balancer put its estimate of what a disk can hold before the second lab. Kept steps were planned for the room of all disks, and so filled the small one. The status counted only missing machines.

**The fix.** The second lab outranks that estimate, though not a disk that is really full. No lab counts for more room than all the others together. A step that lacks a lab counts in `short_of_copies`.

**The test.** `test_the_lab_with_the_small_disk_has_the_last_step` in `tests/cluster/test_copies_as_promised.py`, and unit tests of the balancer, the disk planner and the repair plan.

**The cost.** A pool in which one lab has over half of the disk space keeps fewer steps, and takes smaller runs.

**What is left.** If another program fills all disks of the second lab, the run goes on in the first, as if that lab were down. [Small disks could also fill](small-disks-stay-full.md) in a pool of many labs.
