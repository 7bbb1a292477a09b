# While a server was away, lost copies of other servers' snapshots were not made again

**Found by.** An independent tester of the core and one of the operator's tools (both models), in the first fixes after release 0.6.

**How it showed.** One of five servers left in good order, and two other disks were replaced 75 to 100 s apart. A deleted run's snapshots were then lost, with no alert.

**The cause.** So that a restart would copy nothing, the leader waited an hour with every file on any server that had ever exchanged a file with the absent one. It guessed from that relation what a silent server has.

**The fix.** The leader remembers on which servers it last saw each file. It waits only if all of those still have the file or are expected back.

**The cost.** A new leader remembers nothing, so it copies every file of which it sees one copy. If servers are absent at that time, their files get a third copy. That was [mended later](new-leader-makes-third-copies.md).

**The test.** `test_an_absent_server_delays_only_the_copying_of_its_own_files` in `tests/cluster/test_last_copies_of_snapshots.py`.
