# Snapshots in labs behind firewalls could not be fetched

**Found by.** It was known, and an independent tester (a model) showed it.

**How it showed.** Two labs took no incoming connections. Two files of each snapshot had both copies there, so all three downloads failed, although the snapshots were listed as whole.

**The cause.** Only a server that had a file would send it.

**The fix.** Any server passes on a file of a whole snapshot, which it fetches over the pool's own links. It compares the checksum before it sends the last piece. Python tries the listed server once, and then any other.

**The test.** `test_any_server_passes_on_a_file_that_it_does_not_have` in tests/cluster/test_serving_snapshots.py.

Another tester (a model) found the same behind `run --listen`, where every listed URL is on loopback, and that `download` waited out its patience for each file on a dead server. The same fix covers both.

**The cost.** The listed URL still names the server that has the file, so a user of `curl` must put another server in its place. Files of 0.1, which have no receipts, are not passed on.
