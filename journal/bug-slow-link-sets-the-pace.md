# One server's slow link set the pace of the pool

**Found by.** The work on [the unfinished redesign](the-unfinished-redesign.md).

**How it showed.** One of seven servers shares 10 Mbit/s between all of its links. Every step then takes several times as long, for as long as the link is slow. Replays and the restoring of lost steps slow down with it.

**The cause.** A peer is reported only when it has kept another waiting for 0.3 s, and such a link's queue holds less. A report also counts only while steps are late, and after ten slow steps the slow step is the usual one.

**The fix.** A server whose packets queue for over 25 ms, toward most of its peers and nearly all the time, gets no slices for a while ([the protocol](../docs/protocol.md#who-may-work)). The kernel measures
that delay, so a busy CPU does not count. The unfinished redesign measured it in the receiving process, and its trials had ended with false alarms. In one trial, seven servers made 111 steps in 8 s when healthy.
With the slow link they made 83, where an earlier trial without the fix had fallen from 97 to 8. At 20 Mbit/s, on a machine whose load varied, they made 74 before and 98 after.

**The tests.** `test_a_server_with_a_slow_link_gets_no_slices`, and `SlowLinksTest`.

**The cost.** A new field in the reports of delays, and one system call for each busy link in each tenth of a second. The pool is slow for about 10 s before the server is spared, and again at each later try.

**Its limit.** A link whose queue holds less than 25 ms is not noticed. TCP's delayed acknowledgements took up to 20 ms on busy links that were sound, so the limit cannot be much lower.
