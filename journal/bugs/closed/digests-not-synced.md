# A power cut could lose digests

**Found by.** An independent review of 951aeee.

**How it showed.** An independent review read that the files of digests were never synced. On a disk that loses power, a file did come back without the digests of its last seconds.

**The cause.** The pool keeps only its last 4,096 commits whole. A run that makes more than that before the kernel writes the file out
would lose digests for good in a power cut of all servers.

**The fix.** Each write of digests is synced, and so are the names of the file and its folder.

**The test.** `tests/faults/test_digests.py` cuts the power of an ext4 file system.

**The cost.** One more sync a second on each server, on the thread that writes the digests. No step waits for it.
