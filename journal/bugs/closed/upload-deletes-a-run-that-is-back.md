# A run that was brought back during an upload was deleted when the upload ended

**Found by.** An independent tester of the operator's tools. [The fix for mistaken replacements](mistaken-replacement-deletes-a-run.md) caused it.

**How it showed.** Run B had replaced run A. While `submit --replace` uploaded a successor of B, the operator brought A back, and A computed further steps. `submit` then deleted A for good.

**Cause.** `submit` chose the runs to delete before the upload, and sent plain deletions after it.

**Fix.** It looks again after the upload. The deletion also names the run that has replaced A, and the leader refuses it if that is no longer so. `delete ID` of a replaced run does the same.

**Test.** `test_a_run_that_is_brought_back_during_an_upload_stays` in `tests/cluster/test_refused_replacement.py`, which was seen to fail without the fix.

**Cost.** A deletion uses one more field. A leader of an older version ignores it, which leaves the moment between the second look and the deletion.
