# A server that refused the pool's configuration won an election

**Found by.** An independent review of 951aeee.

**How it showed.** After `trust-disks`, a server returned that knew of an order which the pool had given up. It refused the pool's configuration, won a later
election, and took the run from step 3,377 back to step 118.

**The cause.** A candidate dropped the configuration and the commits of an answer that it refused, but still counted the promises in that answer.

**The fix.** `Polls` counts no promise from an answer whose configuration it drops, whether that is refused or too far ahead.

**The test.** The simulator's `trusted-empty-disk`, which catches the planted bug `promise-without-its-commits`.

**The cost.** A server that refuses the others' configuration can no longer lead. Nothing else.
