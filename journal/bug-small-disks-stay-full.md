# Kept steps fill small disks for good (open)

**Found by.** An independent tester of [the fix for unequal disks](bug-room-stated-for-unequal-disks.md). Version 0.3.0 has both faults too.

**How it shows.** Three disks had 20 MB and two had 2 GB. Once the small ones were full, the crash of one large server stopped the run for 90 s at a time, and each such wait cost kept steps.
In another pool the only server of the second lab had the small disk. Once it was full, every new step lay in the first lab alone, and `short_of_copies` did not say so. With `--copies 3`, steps had two copies, which it did say.

**The cause.** Each server stores the kept steps that it has computed, and nothing moves them to a disk with more room. A full server gets no new steps, so the run goes on without it, and with no margin for a failure.

**What was done.** `submit` no longer counts room that the run could reach only by giving up its second lab or a copy. Thinning as soon as one needed disk is full was not adopted, since another program's files on one disk would then cost kept steps.
The real fix is for repair to move kept steps from full disks to empty ones. It has not been tried.

**The tests.** `tests/known_issues/test_small_disks_stay_full.py`, which is expected to fail.
