# Two live servers with one name stopped the run

**Found by.** An independent tester of the operator's tools.

**How it showed.** A server hung, its backup was started on another machine, and the old one woke. Or a lab gave two machines one `--name`. The leader then ended an epoch every 0.4 s.
A run with longer steps committed none, while the status showed every server at work.

**The cause.** Each call from a name was taken to come from a restarted server, so the two processes took each other's links and places for ever.

**The fix.** A server refuses a call from a name to which it has a live link at another address, and says which address. The caller dials that, and if a server with its own name answers there, [one of the two](wrong-namesake-exits.md) exits with status 2.
So no other member's word can make it stop. A server that accepts a name's new address closes its links to the old one, so that a hung process must call again when it wakes.

**The test.** `tests/cluster/test_namesakes.py`.

**The cost.** If a machine vanishes without closing its links, a server that takes its name at another address is refused for 2 s, or 12 s on a quiet link.

**The same address.** At first, two processes that advertise the same address were not told apart, and took each other's links. A member cannot refuse the second, since it looks like a restart after a power cut.
But the address leads to only one of them. So each server now calls its own address at its start and every 15 s. If a server with its name answers, and it has not taken the call itself, it exits with status 2.
A process that has taken part, and [has been reached at its address](namesake-joined-before-its-check.md), exits only for one that proves the same key. This costs one handshake in 15 s. The test is `test_a_second_server_with_the_same_name_and_address_exits` in the same file, which was expected to fail before.

**Its limit.** Two processes on the two sides of a partition go on until it heals, and so do two that each reach themselves at the address. In neither case can they [make two majorities](restored-copy-forks-the-pool.md).
