# `driftwell_disk_free_bytes` counted snapshots as free

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** With `--disk 400MB` and 93 MB in the folder, the metric said that 394 MB were free.

**The cause.** It subtracted only the slices from the limit.

**The fix.** It reports what the folder's quota leaves, which counts snapshots, digests, series and the spare file.

**The test.** `test_the_free_space_of_the_metrics_leaves_out_all_files_in_the_folder` in `tests/cluster/test_copies_as_promised.py`.
