# `recheck` called a wrong branch sound

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** The branch waited for its turn. The command printed that every step was sound and exited with 0, while its recheck had marked the run wrong.

**Cause.** The command judged the steps up to the run's newest commit, and took 0 for a branch that had none.

**Fix.** It judges up to the branch's first step in that case.

**Test.** `test_a_recheck_of_a_wrong_branch_that_waits_for_its_turn_fails` in `tests/cluster/test_what_a_faulty_server_computed.py`, which fails on 0.6. The tester's script passes.

**Cost.** None.
