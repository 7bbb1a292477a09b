# A hung server and its restored copy could fork the pool

**Found by.** A reading of what was left of [two servers with one name](two-servers-with-one-name.md). A test then showed it.

**How it showed.** Of three servers, c hangs or is cut off, and its backup is started elsewhere and catches up. Later the old c and a are on one side of a partition, and the new c and b on the other. Both sides elected a leader and
committed. Their steps had the same bits, but the commands that one side had confirmed were lost when the two met.

**The cause.** The old process had never restarted, so it still counted as caught up. One name thus had two votes.

**The fix.** Taking in a new process ends the standing of every earlier one. The leader notes the epoch in that member's entry, and a process that has seen no commit since then counts as restarted, so it
[proves nothing](../../../docs/internals/protocol.md#old-disks). A new process counts only once that note is committed, and the servers on whose word it is taken in must all store the note. So any majority with the old process has a server that knows.
The notes are ignored while a revoked server is still a member, since a hostile leader could have forged them.

**The test.** `test_a_server_and_its_restored_copy_do_not_make_two_majorities` in `tests/cluster/test_namesakes.py`. It fails without the fix.

**The cost.** A new field in each member's entry. A restarted server counts as caught up half a round trip later than before.

**Its limit.** If copies of half of the members or more are started while the originals live, the originals can go on by themselves. No rule can prevent that, since the copies cannot tell them from dead ones.
