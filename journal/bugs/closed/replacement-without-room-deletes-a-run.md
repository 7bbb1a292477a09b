# A replacement that was refused for room deleted a recoverable run

**Found by.** An independent review of [the fix for mistaken replacements](mistaken-replacement-deletes-a-run.md).

**How it showed.** Run B had replaced run A, which came from a file. `submit --replace` of a run that was far too large deleted A for good, and was then refused.

**Cause.** After a refusal for room, `submit` deleted A to find out whether that would be enough.

**Fix.** The submission says that A will go, and the leader counts A's room as free when it decides. `submit` deletes A only after the new run has been accepted.

**Test.** `test_a_replacement_gets_the_room_of_a_recoverable_run_only_if_it_is_accepted` in `tests/cluster/test_refused_replacement.py`, which fails with release 0.4.0.

**Cost.** During an upload, the disks hold A's first step beside the new one. If A has a branch, or the leader is of an older version, its room is not counted as free, and the refusal names the `delete` that frees it.
