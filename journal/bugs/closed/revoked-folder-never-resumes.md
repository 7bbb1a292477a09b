# A run's folder did not resume after a revocation

**Found by.** An independent tester of the operator's tools.

**How it showed.** After `revoke server server-2` or `revoke lab lab-1` in a live folder of `driftwell run`, every resume ended with "server-2 has been revoked".

**The cause.** The servers and labs of such a folder always have the same names, and the revocation stayed in force. Only a live pool could undo it.

**The fix.** A resume withdraws the revocations of the names that it enrols, and says so.

**The test.** `test_a_folder_resumes_after_a_revocation` in `tests/cluster/test_operators_folders.py`.

**The cost.** In such a folder, a revocation lasts only until the next resume. The old credentials of that name are then valid again too.
