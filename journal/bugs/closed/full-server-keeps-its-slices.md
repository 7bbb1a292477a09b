# The epochs stormed when the last other disk filled while the servers with room were leaving

**Found by.** The full tests, at 7a213f1.

**How it showed.** Both large servers had got SIGTERM, and the one small disk that still had room then filled. It kept its slices and
refused to write them, so the pool opened 806 epochs in 13 s.

**Cause.** [The earlier fix](all-servers-with-room-leave.md) only gave the full disks a limit of nothing. With every server either leaving or full, the balancer
treats none as draining, and each epoch ended before it had moved those slices.

**Fix.** In that case the servers that are leaving count as ordinary ones, and only the full ones as draining.

**Test.** `test_so_they_do_if_the_last_other_disk_fills_while_they_are_leaving` in `tests/cluster/test_disk_space.py`. It failed in 15 of 20
runs without the fix, and in none of 46 with it.
