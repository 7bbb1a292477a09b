# `delete` dropped the snapshots that were still due

**Found by.** An independent tester of storage (a model).

**How it showed.** The snapshots of a finished run had fallen behind. `delete` succeeded without a word about them, and only 77 of 401 were ever written.

**The cause.** A deleted run writes only the snapshots that its branches list, and nothing asked whether others were due. `--replace` did the same.

**The fix.** The leader refuses to delete a run that owes a snapshot, whether for the first time or after a loss. `driftwell delete` then stops the run, waits, and asks again. A run that is replaced stays until it owes none. `delete --force` gives the snapshots up.
Keeping a deleted run hidden until they are written was not chosen, because `delete` would then report success and free no room.

**The test.** `test_a_run_goes_only_once_its_due_snapshots_are_written` in tests/cluster/test_snapshots_stay_safe.py.

**The cost.** `delete` and `--replace` take as long as the backlog.
