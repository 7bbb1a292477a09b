# One dead disk and a plain `delete` lost a snapshot

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** A server died with its disk just after it had written its file of a snapshot. The leader called the snapshot written, and nothing was pending. `delete` then succeeded, and the snapshot kept 3,765 of its 6,000 particles.

**The cause.** The leader took a writer's silence as no reason to write again, and did not look at the snapshot after its copying had failed.

**The fix.** A snapshot stays due until the servers that answer have all of it, after the copying. Otherwise it is written again, while its step is still held.

**The test.** `test_a_snapshot_is_written_again_if_a_writer_dies_before_its_file_is_copied` in `tests/cluster/test_snapshots_stay_safe.py`. Only its case in which the writer hangs first fails without the fix.

**The cost.** A writer that is only away for that moment causes a second writing.
