# A plain `wget` joined two steps into one file

**Found by.** An independent tester of the clients (a model).

**How it showed.** After a broken connection wget asked for the rest of `steps/latest/particles`, skipped what it had of a newer step, and exited with 0.

**The cause.** The server ignored `Range`, as HTTP allows.

**The fix.** It refuses a `Range` with 400, since wget takes 416 for success. The files of snapshots are exempt, because their URLs name one writing.

**The test.** `test_only_a_snapshots_file_can_be_continued` in `tests/cluster/test_defaults_and_patience.py`.

**The cost.** wget no longer continues other answers by itself.
