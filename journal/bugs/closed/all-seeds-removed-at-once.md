# Removing all seeds at once cut the operator off

**Found by.** An independent tester of the operator's tools.

**How it showed.** `remove a` and `remove b` ran side by side, and those were the only seeds. Both servers left, but both commands failed, and the operator's folder then named no live server.

**The cause.** The command asked only the seeds, and replaced a seed in the folder only after it had heard of success.

**The fix.** It asks any member. It replaces the seed under a lock and from a current list of members, also when the server has gone already.

**The test.** `test_all_seeds_are_removed_at_once` in `tests/cluster/test_operators_folders.py`.

**The cost.** None.
