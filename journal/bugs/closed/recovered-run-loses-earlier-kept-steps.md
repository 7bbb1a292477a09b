# A run that was brought back lost the kept steps of its earlier schedules

**Found by.** An independent tester of the operator's tools.

**How it showed.** A run kept every second step up to step 10, and then every third. It was replaced and brought back. Of its kept steps 0, 2, 4, 6, 8, 10 and 12, only 12 was left.

**Cause.** Only the holds knew the earlier schedules, and a run loses its holds when it is replaced.

**Fix.** Whenever `driftwell run` resumes a folder, which is the only way to change a schedule, it lists the schedules that have ended in the signed label `kept_earlier`. It reads them from the holds, so this also covers changes that
older releases made. Servers keep the commits of those steps. Bringing a run back, and a revocation, hold them again, and thin all schedules together if they do not fit.

**Tests.** `test_a_run_that_is_brought_back_has_the_kept_steps_of_all_its_schedules`, which fails with release 0.4.0, and `HoldRestorationTest.ALongRunThatIsBroughtBackHasTheStepsAndCommitsOfItsEarlierSchedules`.

**Cost.** Runs have a new label. A run that an older release has already replaced has nothing to make it from. Its steps can still be replayed.
