# On full disks, `--replace` deletes an older replaced run before the new one has a step (open)

**Found by.** An independent tester of the operator's tools (a model). [The usual case](../closed/withdrawn-replacement-deleted-an-older-run.md) is fixed.

**How it shows.** `first`, from a file, has been replaced by `second`. A third run that replaces `second` fits only in the room of `first`. `submit` says so and deletes `first`, which stays deleted even if the third run never computes a step.

**What was tried.** Refusing the third run, with the `delete` that makes room, keeps P88. But the guide of release 0.8 lets replacements follow each other in the room of two runs, and two tests of that failed. The disks cannot hold all three, so one of the two has to give way.

**The test.** `tests/known_issues/test_replacement_on_full_disks.py`.
