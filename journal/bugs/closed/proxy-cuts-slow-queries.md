# The address of `run --listen` cut a slow query after 90 s

**Found by.** The developers, who tested a suspicion about the local pool's proxy.

**How it showed.** A run of 190,000 particles at `--accuracy 1e-5` was computing on two crowded servers. A request for `fields=potential` at the address of `--listen` was closed after 90.0 s, with no answer and no
message. The same request at a server's own URL was still open when we gave up after 240 s.

**The cause.** The proxy (`src/cli/local/proxy.cpp`) closed a connection that had carried no byte for 90 s, to free a client from a server that hangs. But a server sends nothing until
its answer is ready, so the proxy took a slow answer for a hang.

**The fix.** It tells the two apart as [`driftwell query` does](query-waits-for-a-hung-server.md). After 45 s of silence it asks that server for its page on another connection, and it closes the
first only if that is silent for 45 s too. A client that does not read its answer is still cut off after 90 s.

**The test.** `src/cli/local/proxy_test.cpp`, with shorter times. It cannot be built without the fix. The earlier test, with a stand-in that answers after 93 s, failed before the fix and passed once after it. It was then deleted for its length.

**The cost.** One small request for each 45 s of silence.
