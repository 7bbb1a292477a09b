# The status called a repair finished while snapshots had one copy

**Found by.** An independent tester of the operator's tools (a model), in 1092cab2 and in release 0.8.

**How it showed.** One of three servers started again on an empty disk. Eight seconds later `short_of_copies` was all zeros, yet 107 of 123 files of a deleted run had one copy. The operator emptied the next disk, and 36 snapshots lost a file for good.

**The cause.** The status counted only held steps. The leader knew which files lacked copies, and published nothing. Nor did it count series.

**The fix.** `short_of_copies` and the metrics also count snapshots and series, and their bytes. From any change of the servers until the next listing, `unchecked_servers` is not 0. [The decision](../../decisions/a-catalogue-of-snapshots.md) has the design and its cost.

**The tests.** `test_repair_is_not_called_finished_while_a_file_has_one_copy` and `test_a_series_is_counted_until_its_rows_have_two_copies_again` in `tests/cluster/test_truth_about_copies.py`. With `--files`, the simulator ends each seed by taking the snapshots and rows from two servers, and holds every server's count to what the disks have.
