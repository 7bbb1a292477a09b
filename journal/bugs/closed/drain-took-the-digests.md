# A drain and a removal together could lose old digests

**Found by.** An independent review of the code.

**How it showed.** [A removal waits](removal-took-the-digests.md) until the servers that stay have fetched the old digests, but a drain did not. A drained server exits, and its removal then had nothing to wait for.

**The cause.** The wait was tied to the kind of command, and not to the server's going away.

**The fix.** Every server that leaves waits for it.

**The test.** `driftwell_sim --staged drain-before-digests`, which fails without the fix.

**The cost.** A drain just after newcomers have joined can take some seconds longer. A server that is told to leave still gives up waiting after two minutes.
