# A guest's old files counted as copies of snapshots

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** A member was removed, and came back as a guest with its folder. When a permanent holder of one of its old files got a new disk, no copy was made. The guest then left, and the next new disk lost a deleted run's snapshots.

**The cause.** The list of files assumed that a guest has none.

**The fix.** The list leaves out every file that is not on a permanent member.

**The test.** `test_the_files_of_a_member_that_is_now_a_guest_count_as_no_copies` in `tests/cluster/test_snapshots_stay_safe.py`.

**The cost.** The pool does not serve such a file, even if it is the last copy. It stays in the guest's folder.
