# Early in an upgrade from 0.6, `leave` was refused for an upgraded server with a deleted run's snapshot

**Found by.** An independent tester of the fixes after release 0.6 (a model).

**How it shows.** `leave NAME` fails after some seconds, and says that more servers must be upgraded. Nothing is lost. Servers of 0.6 can leave, so the upgrade can go on.

**The cause.** A departure needs two copies that have been seen on the servers that stay. A server of 0.6 neither lists nor takes a deleted run's files, so only upgraded servers count.

**Why it stayed open in 0.7.** To succeed, the command would have to count a copy that nobody has seen. Only the reason that it gives has been mended. Upgrade two more servers in different labs first, or stop the server with SIGTERM.

A second look, at the code of 0.6, found no way to see such a copy. Its three tasks that touch stored snapshots (`list_files`, `give_piece` and `inherit`) all refuse a run that the configuration does not list,
and listing the run again would bring a deleted run back (P145). So with one upgraded server left, `leave` cannot both succeed and keep P149.

**The fix.** [Release 0.8 has a new wire version](../../decisions/wire-version-14.md), so no pool mixes it with 0.6, and the refusal is deleted. An upgrade needs only `leave --dir`, which stops an old server in any case. Once the old ones lack a majority it reports that nothing was handed over, as the changelog says.

**The test.** `test_a_snapshot_of_a_run_that_an_old_release_deleted_is_handed_over`.
