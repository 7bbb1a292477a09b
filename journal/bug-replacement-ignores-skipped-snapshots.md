# A replacement goes ahead after snapshots have been skipped (open)

**Found by.** An independent tester of the fixes (a model).

**How it shows.** The snapshots' room ran out while `submit --replace` waited for them. The old run was replaced all the same, and its alert about the skipped ones went with it. The run stays recoverable.

**The cause.** [The check for that](bugs/deletion-ignored-skipped-snapshots.md) is only in the command `delete`.

**What was tried.** Nothing yet. The leader should hold a replacement back, or keep the alert of a recoverable run.

**The test.** `tests/known_issues/test_replacement_after_skipped_snapshots.py`.
