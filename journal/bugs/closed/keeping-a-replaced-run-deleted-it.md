# The program's own advice for keeping a replaced run deleted it

**Found by.** An independent tester of the operator's tools.

**How it showed.** `driftwell runs` said of a stopped folder that a replaced run could be brought back, and `resume` said to start the pool with `run --stay`. That start deleted the run for good, with the only copy of its input. `runs` also advised `delete NEW` to call a replacement off, and if the new run committed its step meanwhile, that deleted both.

**The cause.** Both commands took it for granted that the operator had seen the replacement and agreed with it.

**The fix.** Only a command that names the run, or that replaces its replacement, ends it. `delete NEW` leaves it, and prints its ID. A folder that is resumed signs its replacements again as reversible ones, both those that are done and those that are pending. Another tester found that a folder with no other run could then not be started at all, so there `run --dir DIR --run ID` brings the run back.

**The test.** `test_it_outlasts_a_restart_and_the_deletion_of_its_replacement`, whose three cases fail with release 0.3.0, and `test_a_folder_with_no_other_run_brings_it_back`.

**The cost.** After `delete NEW`, the old run's first step takes its room until it is deleted too.
