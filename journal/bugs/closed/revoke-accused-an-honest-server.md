# `revoke` accused an honest server that had thinned its history at another moment

**Found by.** An independent tester (a model), by reading. The author of the fix then staged it on three servers.

**How it showed.** A pool had a branch of a branch, and one server had been restarted. `revoke` said that this server had a false history, made it fetch that twice, and then advised emptying its `--dir`.

**The cause.** At the step where a branch begins, a history shows the parent's commit, with its energies, until the server thins that out. It then shows the branch's own, which has none.
Servers thin at different moments. `revoke` allowed for that at a run's own first step, but not at those of its ancestors.

**The fix.** It compares only the digests at each of these steps. The energies are still compared as part of the parent's own history, unless the parent has been deleted.

**The test.** `tests/cluster/test_revoke_accuses_no_honest_server.py`.

**The cost.** `revoke` misses false energies of a deleted run in the one step at which its branch began. For a direct parent it did so before.
