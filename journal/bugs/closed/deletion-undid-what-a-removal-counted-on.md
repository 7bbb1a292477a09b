# A deletion prevented the rewriting of a snapshot on which a removal had counted

**Found by.** An independent tester of the fixes after release 0.6 (a model).

**How it showed.** Both holders of a file of a living run's snapshot were down. Both were removed, and the run was deleted between the two commands or while they waited. Every command succeeded without `--force`, and the file was gone.

**The cause.** The handover allowed a removal because the snapshot could be written again, and nothing told `delete` of that. A partner that had been removed was also taken to have handed its files over.

**The fix.** The leader commits a note that names the run, takes the inventory again, and only then calls the removal safe. While the note stands, `delete` refuses the run, or a branch that keeps it hidden, and `--replace` waits.
The note ends when no departure is under way, and the snapshots are whole. At first it [ended too soon](deletion-after-a-vain-mending.md).
A second note names the servers that may have gone without handing over a deleted run's files, as by `--force`. A partner of those is not removed while it is silent.

**The test.** `test_a_run_stays_until_the_snapshot_that_a_removal_counted_on_is_written_again` and `test_a_forced_removal_gives_up_only_its_own_servers_copy` in tests/cluster/test_last_copies_of_snapshots.py.

**The cost.** Such a run can be deleted only with `--force` until the other holder is back or removed. A leader of 0.6 does not know these notes. If the step cannot be replayed after all, the pool raises an alert, as before, and the removed servers' disks have the only copies.
