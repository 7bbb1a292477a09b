# Where all links were slow, the leader threw out sound servers in turn

**Found by.** An independent tester of the protocol.

**How it showed.** Five servers each had `--bandwidth 1MB`, and a step took 2 s. After one crash, or after a move by the balancer, one sound server after another was relieved for "links that stall". No step came for up to 32 s, again and again.
With equal links the leader also spared one server after another for its slow link.

**The cause.** A whole slice took longer than a message is allowed, so one of its two ends was blamed. A relief sends more whole slices, for which the next server was blamed.

**The fix.** Nobody is relieved for mere delays while the last such relief has not led to a stored step, or while over a third of the pool says that its links are full. If whole slices are on their way then, they are slow everywhere.
Delays during such moves are held against nobody, until none has been slow for seven minutes. Servers also say when their link is busy, and nobody is spared while over a third are. Silence ends an epoch as before.
That was not enough, and [a later fix](own-limit-blamed-on-peers.md) removed the false reports themselves.

**The tests.** `test_equally_slow_links_do_not_drive_out_one_server_after_another` in `tests/cluster/test_slow_links.py`, and `SlowLinksTest.NorIfTheOtherLinksAreAlmostAsFull`. The tester saw a longer form of the first fail without the fix.

**The cost.** A new field in the reports of delays. One sound server may still be relieved once, before the leader has learned that moves are slow. Of two parties with bad links, the second is relieved later than before.
