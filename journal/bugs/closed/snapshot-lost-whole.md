# A snapshot that lost all of its files was not written again

**Found by.** An independent review of the first fixes.

**How it showed.** An independent review read the [mending of snapshots](snapshots-lost-with-a-server.md), and found that it looked only at steps of which some file was left. A small snapshot, or one from when the pool
had few servers, can go whole with one or two disks. There was then no alert, and the step stayed under `missing_steps`.

**The cause.** The leader could not tell such a snapshot from one that was skipped, or that its owners had moved elsewhere.

**The fix.** A lost disk takes the hidden receipts with it, whereas moving the files leaves them. So servers also list receipts whose files have gone. A step with neither file nor receipt is written again,
once every member has answered. Steps up to the last one that was skipped are left alone, and that run's alert stands for them.

**The test.** `test_a_snapshot_of_which_nothing_is_left_is_written_again_unless_it_was_taken_away`.

**The cost.** Whoever removes a whole folder of snapshots, receipts and all, gets them again for as long as the run is in the pool. So does a pool whose first version wrote no receipts, if its files have been moved away.
