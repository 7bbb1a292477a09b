# Two removals at once left a pool on one machine

**Found by.** An independent tester of the fixes to removals.

**How it showed.** Three servers shared a machine, and the two on other machines were down. The removal of either was refused, since no
second copies could be made. Both at once succeeded without `--force`.

**Cause.** The refusal applies if the pool has another machine, and it did not count the machines of servers that were leaving. So each
removal hid the other's.

**Fix.** Every other absent server counts, whether or not it is leaving.

**Test.** `tests/cluster/test_removals_at_once.py`. It was seen to fail without the fix.
