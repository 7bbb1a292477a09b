# `remove` lost the checkpoints that a revocation holds

**Found by.** An independent tester of the core.

**How it showed.** `revoke` held a checkpoint for seven days. The operator then replaced all servers with plain `remove`. The step was still listed, but answered 503, and no alert said why.

**Cause.** Such a hold asks for no copies, since its step may be gone already. So no inventory asked about it.

**Fix.** While a server is leaving, these steps are copied like the brief pins, and the server waits for that.

**Test.** `test_a_departure_copies_the_checkpoint_that_a_revocation_holds` in `tests/cluster/test_removal.py`, which was seen to fail without the fix.

**Cost.** A departure copies a few more steps. If no disk has room for them, they are still given up.
