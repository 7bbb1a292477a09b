# A server that woke from a pause answered from a deleted run

**Found by.** An independent tester (a model).

**How it showed.** Two followers of five were paused for about 5 s. Meanwhile the run `x` was deleted, and a new `x` was submitted. For some tenths of a second after it woke, one of them answered `/v1/runs/x/steps/10/sums` from the deleted run. That broke P85, in 2 of 6 rounds.

**The cause.** Heartbeats that had waited in the socket counted as hearing a leader now, and so did those of a neighbour that had stood still too.
A server did allow for its own pauses, but only in some uses of that time, and only for four timeouts. It knew nothing of a pause of its neighbour or its link.

**The fix.** Heartbeats now only extend a chain that begins with a round trip through a majority (`src/cluster/heartbeat_chain.h`). Any gap in them, of over half a suspicion timeout and one heartbeat, breaks the chain.
The server then asks for a read barrier, and its view ages until it has that barrier's append. Meanwhile a query asks a majority itself. All uses of the view's age now share this one time, and `PauseWatch` is deleted.

| Rejected | Why |
|---|---|
| Apply the allowance for own pauses to queries too | It is one line, but guesses when the buffers are empty, and misses the neighbour and the link |
| Date each heartbeat by an echo of the receiver's clock | That proves one hop. A leader that wakes together with its lab would still believe its children |
| A round trip for every query | It would add the leader's distance to each of them |

**What it assumes.** The server's clock must count the pause, as `CLOCK_BOOTTIME` does for a stopped process and [a suspended machine](suspend-kept-an-old-view-fresh.md). A hypervisor that hides a pause from the clock defeats any lease.
A link whose delay grows smoothly to seconds, with no gap in the heartbeats, ages the view by that delay unnoticed. No test has shown that.

**The tests.** The simulator's `woken-after-a-deletion` pauses followers and the leader. It failed in 6 of 20 seeds without the fix, and passes 100 with it. `tests/cluster/test_woken_server.py` has the tester's real pool.

**The cost.** One append after each such gap, which all servers that ask at that time share. After a stall of the leader only its own children ask, since the others still hear their parents.
