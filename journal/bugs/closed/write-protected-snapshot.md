# A write-protected snapshot could not be downloaded

**Found by.** An independent tester of the clients.

**How it showed.** After `chmod a-w`, a snapshot's files were still listed, but each download got a 500. They were not checked for damage either.

**The cause.** The server opened every file that it served for writing too.

**The fix.** It opens a file for writing only if it builds an answer in it.

**The test.** `test_a_write_protected_snapshot_is_served` in `tests/cluster/test_snapshot_losses.py`. It fails with release 0.2.0.

**The cost.** None.
