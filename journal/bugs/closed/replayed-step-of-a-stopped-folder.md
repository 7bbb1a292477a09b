# `export` called a replayed and pinned step "no longer kept"

**Found by.** An independent tester of the clients.

**How it showed.** A step was replayed, and the pool was stopped while it was pinned. `export` from the folder said that the step was no longer kept, though it was on the disks.

**The cause.** Such a step is stored under its replay, and the export of a stopped folder looked only under the run.

**The fix.** It looks where the servers do, and writes the step.

**The test.** `test_a_replayed_step_is_exported_from_a_stopped_folder`. It fails with release 0.3.0.

**The cost.** None.
