# Changes of the leader could put off the repair of a dead server's snapshots for ever

**Found by.** An independent tester (a model), by reading.

**How it would show.** The pool waits an hour for an absent server before it copies that server's snapshots again. Each leader counted the hour in its own memory, so a pool whose leader changed more often kept those files at one copy.

**The fix.** [The catalogue](../../decisions/a-catalogue-of-snapshots.md) notes since when each server has been silent, by the pool's own clock. That adds a line for each absent server.

**The test.** With `--small-caps` the simulator lowers the hour to a minute. Each seed ends with a server that stays away while the leader is restarted every 30 s, and its snapshots must get their copies.
