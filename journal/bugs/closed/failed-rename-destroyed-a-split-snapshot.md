# A failed rename destroyed both the old and the new split snapshot

**Found by.** An independent tester of damaged files (a model).

**How it showed.** `evolve` went on from a snapshot in four files and wrote to the same name. After a failed rename, or a kill between two, the files were a mixture that could not be read.

**The cause.** The new parts were renamed over the old ones one by one.

**The fix.** The old parts are first set aside as `.NAME.replaced`, the first part before the others, and the new first part gets its name last. An error puts the old parts back. After a crash the first part is missing, so no other program reads a mixture, and Driftwell reads the parts that were set aside.

**The test.** `test_a_failed_rename_leaves_a_whole_snapshot` in tests/cli/test_replacing_split_snapshots.py.

**The cost.** Two more syncs of the folder when a split snapshot is replaced. Old parts beyond the new number of files are now removed with the rest.
