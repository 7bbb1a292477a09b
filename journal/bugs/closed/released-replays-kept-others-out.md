# One token's released replays kept all other tokens out

**Found by.** An independent tester of the clients.

**How it showed.** Four threads read 70 old steps from Python, as for a movie. Another token's first replay then got a 429, since the pool had 64.

**The cause.** A released replay stays for 45 s. It counted against the pool's limit, but no longer against that of its token.

**The fix.** Released replays count against no limit. When all places are taken, the one that would go first makes way, and its step is owed for the rest of its time, like any shown step for which there is no room.

**The test.** `ReleasedReplaysMakeWayAndAreOwed`. It fails without the fix.

**The cost.** A client that asks for such a step again waits for it to be recomputed.
