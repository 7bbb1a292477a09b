# A resume on fewer servers deleted folders that it could not read

**Found by.** An independent review of the code.

**How it showed.** `run --dir DIR --servers 2` warned that it left out the third server's folder, and then deleted it. That folder may have had the only copies of slices, commits or digests.

**The cause.** The removal did not depend on whether the gathering had succeeded.

**The fix.** A surplus folder is removed only if its store, its commits and its digests could be read, and the servers that stay have every held step whole. Otherwise it stays with a warning, and the next resume tries again.

**The test.** `test_resuming_with_fewer_servers_leaves_a_folder_that_it_cannot_read` in `tests/cluster/test_nothing_is_destroyed.py`. It fails with release 0.2.0.

**The cost.** Such a folder takes its room for longer.
