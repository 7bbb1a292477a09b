# An old `remove` sent away a server that had joined again

**Found by.** A reading of the code. The simulator then showed it.

**How it showed.** A server is removed, and its owner starts it anew. The order then comes once more, because the first answer was lost with a leader or a connection. The same request drained the server and kept it out for good, without removing it.
The command line signs each repetition anew, and such a one removed the server a second time. With `--force` that could give up the only copies of newer steps.

**The cause.** The leader began a departure without asking whether the order had been used, and a new signature made an old command look new.

**The fix.** `remove` numbers its order once, just above the last removal of that name, and keeps the number in every repetition. The leader refuses an order that can remove nobody any more, and says why.
It calls off a departure that is under way for the same reason, as when the key that signed it has been revoked.

**The test.** The simulator's `removal-after-a-return`. Without the fix, all of its first 20 seeds failed.

**The cost.** None. The number goes into a field that orders already had. An older command line does not set it, so only its identical requests are recognised.
