# A command for the copy of a run's folder reached the original

**Found by.** An independent tester of the operator's tools.

**How it showed.** `delete --pool COPY` deleted the run in the live folder from which the copy had been made, with status 0.

**The cause.** The copy has the original's addresses and key, and the command did not look whether anything ran in the folder that it was given.

**The fix.** A command for the folder of a `driftwell run` is refused unless that command or one of its servers is running there, and its list of servers was written for that folder.
A first fix lacked the second condition, and another tester reached the original while the copy was starting.

**The test.** `test_a_command_for_a_copy_leaves_the_original_alone` in `tests/cluster/test_operators_folders.py`.

**The cost.** None.
