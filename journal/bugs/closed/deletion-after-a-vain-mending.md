# `delete` went ahead when a lost snapshot had not been written again after all

**Found by.** A tester of the fixes after release 0.6 (a model), by reading. We then reproduced it on real processes.

**How it showed.** In two ways, a plain `delete` succeeded and left a snapshot incomplete on the pool's running servers.

- A lost snapshot was written again, and one of its writers died before its new file had been copied.
- Both holders of a file were removed while they were down, and the other servers then could not write the snapshot. There was an alert, which went with the run.

**The cause.** Both notes that hold a deletion back ended when the leader stopped trying, and not when the snapshot was whole. The dead writer's file counted as merely absent.

**The fix.** A run whose mending ends while it still lacks a snapshot joins [the runs on which a removal has counted](deletion-undid-what-a-removal-counted-on.md). A run leaves that note only when it lacks none.
Until then `delete` refuses it, and `--replace` waits.

**The tests.** `test_a_run_stays_if_the_writer_of_a_mended_snapshot_dies_with_its_only_copy` and `test_a_run_stays_if_the_snapshot_that_a_removal_counted_on_cannot_be_written` in `tests/cluster/test_deletion_and_lost_snapshots.py`.
The first one's case of a dead leader passed before the fix too.

**The cost.** A run with a lost snapshot that cannot be written again is deleted only with `--force`. Skipped snapshots do not count.
A dead writer's snapshot stays among `missing_steps`, with no alert, until that server returns or is removed. A removal still cannot know whether the writing will succeed, so keep the disks of dead servers until it has.
