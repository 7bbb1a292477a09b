# One wrong clock blocked or stalled the submission of a file

**Found by.** An independent tester of the core (a model), in 0b7dbf46.

**How it showed.** One server's clock was six minutes fast. In a pool of three, `submit --ic FILE` failed after 30 s. In larger pools it took 30 s longer.

**Cause.** A server with a wrong clock answers a signed request with a 503, so that the client asks another. But an upload needs that very server.

**Fix.** A server also takes an upload whose signature is recent by [the date that no leader can put back](join-drove-out-fast-clocks.md). It remembers a signature as used until both dates have passed it.
To pass over the server would not have helped a pool of three, since a file needs three copies.

**Test.** `test_a_server_with_a_wrong_clock_takes_its_copy_of_a_file` in `tests/cluster/test_one_fast_clock.py`, which fails on 0.6. In the tester's script, `submit` now takes 2 s.

**Cost.** None in time. A server that a hostile leader keeps behind the true date takes a repeated upload from that time, once.
