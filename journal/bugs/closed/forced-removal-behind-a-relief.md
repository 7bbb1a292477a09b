# `remove --force` was refused for lack of a majority while all servers were up

**Found by.** An independent tester of the fixes to removals.

**How it showed.** Of three servers, one had a full disk, and another had been paused twice. The forced removal of the third stopped the run
for about 40 s, and was then refused.

**Cause.** The paused server had been relieved, but stayed in the epoch since the run needed it. For the next epoch the leader went through
the servers by their IDs, left that one out first, and could then not spare the one that was to go.

**Fix.** Servers that are ready to depart are left out first.

**Test.** `test_a_forced_removal_goes_before_the_relief_of_another_server` in `tests/cluster/test_disk_space.py`. It was seen to fail
without the fix.
