# A server over its `--disk` could not vote after a long run

**Found by.** An independent review of 951aeee.

**How it showed.** Two of three servers were restarted with a `--disk` below what they held. After a few thousand commits the pool then had no leader, so the `delete` that would have made room failed.

**The cause.** Only writes of up to 1 MiB could pass the limit, which was meant for the metadata log. But every start rewrites that log whole. The test by which a server finds that its disk works again was too large as well.

**The fix.** The metadata log passes the limit whatever its size. The test of the disk writes no more than there is room for, and at least one block.

**The test.** `PosixDisk.ALongMetadataLogIsWrittenInAFolderThatIsOverItsLimit`.

**What it cost.** Nothing.
