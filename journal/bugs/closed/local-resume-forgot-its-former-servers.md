# After a local resume, revoking a former server marked no step

**Found by.** A reading of the code, and then an independent tester of the operator's tools (both models).

**How it showed.** A run of four servers was resumed on three. `revoke server server-4` then said that the pool knew no such server, and the steps on which it had worked stayed unmarked.

**The cause.** A resume cleared the pool's removals, so that any name could be enrolled again, and noted nothing about the servers that it dropped.

**The fix.** It signs a removal for every name that has gone and is not enrolled again.

**The test.** `tests/cluster/test_former_servers_of_a_local_run.py`.
