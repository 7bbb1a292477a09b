# `export --forces` failed now and then for a large step

**Found by.** A developer (a model), with a new test of [forces that cancel](forces-below-the-rounding.md). Release 0.6 failed in one of two tries on the same input.

**How it showed.** With several threads and more particles than `--force-batch`, the export ended with "only 272000 of the 272000 particles of step 0 are stored". It wrote no wrong file that we saw.

**The cause.** Each batch repeats its pass from the messages that it has had so far, so it must send the same requests each time. But a turn of the walk ended as soon as any thread had missed a cell, and so the requests depended on the threads' timing.

**The fix.** Only a pass that has a mailbox, as a server's has, ends its turns early. That changes no bits, and nothing on a server.

**The test.** `test_a_pool_shares_the_sums_for_such_tracers_with_the_same_bits` in `tests/cli/test_forces_that_all_but_vanish.py` failed in this way before the fix.
