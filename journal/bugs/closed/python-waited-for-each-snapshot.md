# `download` waited out its patience for each snapshot on a dead server

**Found by.** An independent tester of the clients (a model).

**How it showed.** Five tiny snapshots took 116 s with a patience of 20 s.

**The cause.** It listed the files anew only after it had given the listed server up.

**The fix.** It lists them anew after each failed attempt.

**The test.** `test_a_download_turns_to_a_copy_at_once` in `tests/python/test_slow_transfers.py`.

**The cost.** One listing a second while a file cannot be had.
