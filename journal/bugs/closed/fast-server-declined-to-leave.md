# `leave` succeeded, and a server with a fast clock stayed

**Found by.** An independent tester of the core (a model), in 0b7dbf46.

**How it showed.** A server's clock was four minutes fast, and it had just started. `leave` ended with 0, but the process stayed, neither working nor exiting.

**Cause.** A server obeys only an order that was signed since it started, so that a hostile leader cannot repeat an old one. It dated its start by its own clock.

**Fix.** It dates its start by the earlier of its clock and [the date that no leader can put back](join-drove-out-fast-clocks.md). The case of [an operator's slow clock](leave-under-a-slow-clock.md) was fixed later.

**Test.** `test_a_server_that_has_just_started_under_a_fast_clock_leaves` in `tests/cluster/test_one_fast_clock.py`, which fails on 0.6. The tester's script passes.

**Cost.** A hostile leader under which a server restarts can repeat an order to leave from about the time at which that server stopped, if it keeps the server's date behind.
