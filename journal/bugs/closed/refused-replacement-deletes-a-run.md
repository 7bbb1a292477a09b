# A replacement with a bad input deleted a recoverable run

**Found by.** An independent tester of [the fix that keeps replaced runs](member-deletes-a-run.md).

**How it showed.** Run B had replaced run A, which could still be brought back. `submit --ic typo.hdf5 --replace` deleted A for good, and
then found that the file was missing.

**Cause.** It frees the room of such runs first, since the new run may need it, and did so before it had read its input.

**Fix.** It first reads the input, or checks that the step to branch from is committed. [A later fix](mistaken-replacement-deletes-a-run.md) covers the submissions that are refused after that.

**Test.** `tests/cluster/test_refused_replacement.py`, which failed before the fix.
