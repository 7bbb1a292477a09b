# The epochs stormed when all servers with room were leaving

**Found by.** An independent tester of the core.

**How it showed.** Three small disks were full, and both large servers got SIGTERM. The pool opened 5,989 epochs in 35 s, and committed no step.

**Cause.** A leaving server came before a full one only if exactly one other machine had room. With none, the full servers got slices and refused to write them.

**Fix.** It comes first whenever fewer than two machines are left.

**Test.** `test_servers_that_leave_take_the_steps_before_full_ones` in `tests/cluster/test_disk_space.py`, which failed in two of three tries without the fix.

**Cost.** None.
