# An old snapshot file with a damaged header was served while other servers were down

**Found by.** An independent review of the code.

**How it showed.** A file whose receipt has no checksum was served with a wrong time, units or G, if no other file of its step could be reached.

**The cause.** Its header was [compared only with those of the other files](old-snapshots-are-taken-on-trust.md).

**The fix.** The server compares the header with the run itself: the time, the step, the units and the physics. It compares the digest, the totals and the number of files with the receipt. A file that differs is damaged, and is written again. A download no longer asks the other servers for their headers.

**The test.** `test_an_old_header_is_checked_when_no_other_file_can_be_compared_with_it` in `tests/cluster/test_snapshot_losses.py`. It fails with release 0.2.0.

**The cost.** None.
