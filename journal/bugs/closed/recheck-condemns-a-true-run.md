# A recheck could condemn a true run

**Found by.** A trial of rechecks when they were written. The guide admitted it.

**How it showed.** A server that made the same mistake in both recomputations, and escaped the audits, had true steps marked `wrong`.

**Cause.** Both recomputations ran on the same servers, so they were not two opinions.

**Fix.** Each replay of a recheck is computed by a panel of about half of the servers, chosen lab by lab (`src/cluster/driver/panel.h`). The recheck stores who computed a dissent, and none of them computes the next replay.

**Test.** `test_a_server_that_repeats_its_mistake_cannot_condemn_a_true_run` in `tests/cluster/test_what_a_faulty_server_computed.py`, in which 0.6 calls step 1 wrong, and `panel_test.cpp`.

**Cost.** A recheck has only half of the pool. If the run needs over half of the memory, a recheck can still confirm it but cannot condemn it: the doubt stays, and the command says why.

**What went wrong on the way.** The first version of the test passed on 0.6. It shows the bug with a fixed split and a fault that does not depend on a particle's place.
