# A machine that woke from a suspend took its old view for a fresh one

**Found by.** An independent review of the first fixes.

**How it showed.** A server's view of the pool lasts for 20 s after it last heard from a leader. An independent review found that a suspend did not count toward that time.
A server that woke an hour later, cut off, would have served a token that had been revoked meanwhile.

**The cause.** The server measured time by `CLOCK_MONOTONIC`, which stands still while the machine is suspended.

**The fix.** It now uses `CLOCK_BOOTTIME`, so a suspend is treated like any other long pause.

**The test.** `test_a_machine_that_wakes_from_a_suspend_knows_that_its_view_is_old` in `tests/cluster/test_cut_off_server.py` moves that clock alone, as a suspend does.

**The cost.** None.
