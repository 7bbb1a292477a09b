# A replacement with a mistake in its flags deleted a recoverable run

**Found by.** An independent tester of the operator's tools.

**How it showed.** `submit --replace` with a `--scratch` that does not exist, or with a last step before its first, deleted the run that the last replacement had left recoverable. It was then refused.

**Cause.** [The first fix](refused-replacement-deletes-a-run.md) deleted that run once the input had been read, so that the new run could have its room.

**Fix.** `submit` deletes it once the pool has accepted the new run. It does so earlier only if the pool has refused for lack of room and says that a replaced run takes some, and then it tries again. A run that was too large even then still cost the recoverable one, until [a later fix](replacement-without-room-deletes-a-run.md).

**Test.** `test_a_replacement_that_is_refused_deletes_no_recoverable_run` in `tests/cluster/test_revocation_among_other_commands.py`, which fails without the fix.

**Cost.** On full disks, an input is read twice.
