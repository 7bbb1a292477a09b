# A server that lacked many commits never caught up over a slow link

**Found by.** An independent tester of the protocol.

**How it showed.** A pool had 9 MB of commits, and links of 2 MB a second. A server that was new or had an empty disk never got in. Each try stopped the run for 4 to 10 s, and sound labs were blamed.

**The cause.** All the commits that a server lacked went into one append. That goes to every server, and no step is committed until all have acknowledged it. The epoch ended first, and the next try began from nothing.

**The fix.** A server that lacks more than 256 commits first fetches them from the leader, in pieces of that size and at the lowest priority, while the run goes on (`server/commit_backlog.h`). The pieces outlast epochs.
They count for nothing until the leader's first append takes them into the journal. An election leaves such a server out too, unless it is needed for a majority or a slice.

**The test.** The simulator's `far-behind`, in which no append may carry more than two pieces. A third of all seeds now use pieces of eight commits, so that storms meet them. The new situation was not run on the old code, which the tester's script showed to fail.

**The cost.** A new message, and a round trip for each piece. A change of leader begins the fetching anew. A server that the pool cannot do without still gets everything in one append, for which the run waits.
