# A fifth upload ended the first, with a false reason

**Found by.** An independent tester of known suspicions (a model).

**How it showed.** Of eight `submit --ic FILE` commands that began together on a healthy pool, four failed, and blamed absent servers or full disks.

**The cause.** The leader deleted a submitter's oldest upload when a fifth began, even while it was active. The client then ran out of servers to try.

**The fix.** A fifth upload waits, and says so. It takes the place only of one that has been silent for three minutes. If an upload finds too few servers, the message has the last server's own reason.

**The test.** `test_eight_uploads_at_once_all_succeed` in `tests/cluster/test_copies_as_promised.py`, and `AFifthUploadWaitsUntilAnotherHasBeenAbandoned` in `src/cluster/retention/storage_policy_test.cpp`.

**The cost.** After four interrupted uploads, the next waits for up to three minutes.

**What is left.** Three seeds of the simulator fail on 0b7dbf46, and their traces show other causes.
In 1405006 and 1415753 a submission finds its upload gone. All disks were full and the run waited for room, which ends uploads as the manual says. The simulated operator expects that at a renewal, but not at the submission.
In 1404720 a slice of step 12 is sent twice, at a time when other holders can no longer read that step. Its hold had probably just ended, so that the receiver deleted the copy and an older order fetched it again. That wastes one copy. Neither was changed.
