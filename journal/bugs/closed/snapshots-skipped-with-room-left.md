# Snapshots were skipped although some servers had room

**Found by.** An independent tester of the core (a model).

**How it showed.** Three of five servers had used their room for snapshots. Every later snapshot was skipped, though the other two had 56 GiB free.

**The cause.** Each stand-in got one file in a round, and the leader gave up if there were fewer stand-ins than unwritten files.

**The fix.** The remaining files wait for the next round. Only rounds that write nothing count against the leader's patience.

**The cost.** A snapshot takes more rounds when few servers have room.

**The test.** `test_two_servers_write_the_files_of_three_others` in `tests/cluster/test_snapshots_on_full_servers.py`.
