# A resume on fewer servers deleted the only copies of old digests

**Found by.** An independent tester of the operator's tools.

**How it showed.** Two of five servers were down for most of 14,000 steps. After `run --dir DIR --servers 2`, 9,140 digests were unknown for good.

**The cause.** The resume gathered the slices from the folders that it removed, but not the digests.

**The fix.** It first copies every digest that a staying server lacks, and syncs the files.

**The test.** `test_a_resume_on_fewer_servers_keeps_digests_that_only_the_others_had` in `tests/cluster/test_operators_folders.py`.

**The cost.** None.
