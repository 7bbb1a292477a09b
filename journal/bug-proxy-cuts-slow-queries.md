# The address of `run --listen` cuts a slow query after 90 s (open)

**Found by.** The developers, who tested a suspicion about the local pool's proxy.

**How it shows.** A run of 190,000 particles at `--accuracy 1e-5` was computing on two crowded servers. A request for `fields=potential` at the address of `--listen` was closed after 90.0 s, with no answer and no
message. The same request at a server's own URL was still open when we gave up after 240 s. No wrong answer is given, and the run is not harmed.

**The cause.** The proxy (`src/cli/local/proxy.cpp`) closes a connection that has carried no byte for 90 s, to free a client from a server that hangs. But a server sends nothing until
its answer is ready, so the proxy takes a slow answer for a hang.

**The fix that we would make.** Tell the two apart as [`driftwell query` does](bug-query-waits-for-a-hung-server.md). After a silence, ask that server for its page on another connection, and close the
first only if that is silent too. The servers already cut clients that are idle. This has not been tried.

**Test.** `tests/known_issues/test_slow_query_through_run.py`, which is expected to fail. A stand-in for a server answers after 93 s. The test waits for that long, but uses next to no CPU time.
