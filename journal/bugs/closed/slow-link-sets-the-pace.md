# One server's slow link set the pace of the pool

**Found by.** The work on [the unfinished redesign](../../decisions/the-unfinished-redesign.md).

**How it showed.** One of seven servers shares 10 Mbit/s between all of its links. Every step then takes several times as long, for as long as the link is slow. Replays and the restoring of lost steps slow down with it.

**The cause.** A peer is reported only when it has kept another waiting for 0.3 s, and such a link's queue holds less. A report also counts only while steps are late, and after ten slow steps the slow step is the usual one.

**The fix.** A server whose packets queue for over 25 ms, toward most of its peers and nearly all the time, gets no slices for a while ([the protocol](../../../docs/internals/protocol.md#who-may-work)). The kernel measures
that delay, so a busy CPU does not count. The unfinished redesign measured it in the receiving process, and its trials had ended with false alarms. In one trial, seven servers made 111 steps in 8 s when healthy.
With the slow link they made 83, where an earlier trial without the fix had fallen from 97 to 8. At 20 Mbit/s, on a machine whose load varied, they made 74 before and 98 after.

**The tests.** `test_a_server_with_a_slow_link_gets_no_slices`, and `SlowLinksTest`.

**The cost.** A new field in the reports of delays, and one system call for each busy link in each tenth of a second. The pool is slow for about 10 s before the server is spared, and again at each later try.

**A short queue.** At first a link whose queue held less than 25 ms was not noticed, and that limit cannot be much lower, since TCP's delayed acknowledgements took up to 20 ms on sound links. But a short queue that is full drops packets.
So a connection also counts as full for 2 s after the kernel has had to send a packet again. With a queue of 12 ms the pool had made 94 steps in two minutes, and never spared the server. It now does so after 9 s.
`test_so_does_one_whose_link_has_a_short_queue_and_drops_packets` shows it, and fails without this. A server whose links lose packets for any other reason is spared in the same way.
