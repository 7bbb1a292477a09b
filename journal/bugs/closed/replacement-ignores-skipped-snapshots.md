# A replacement goes ahead after snapshots have been skipped

**Found by.** An independent tester of the fixes (a model).

**How it showed.** The snapshots' room ran out while `submit --replace` waited for them. The old run was replaced all the same, and its alert about the skipped ones went with it. The run stays recoverable.

**The cause.** [The check for that](deletion-ignored-skipped-snapshots.md) is only in the command `delete`.

By reading, `delete a b` also missed what `b` skipped while the command waited for `a`.

**The fix.** The leader withdraws a run's replacement before it skips a snapshot of that run, or gives up writing a lost one again. Both runs then stay, and the alert gives the command that deletes the old one.
`delete` notes what each of its runs is missing when it first waits, and compares that before each deletion.

**The cost.** A replacement that was meant to free room may need a `delete` as well.

**The tests.** `tests/cluster/test_replacement_after_skipped_snapshots.py`.
