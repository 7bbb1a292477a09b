# Idle links were closed and dialled again at once

**Found by.** An independent review of 951aeee.

**How it showed.** After a pool grew from 32 to 40 servers, each kept about 30 links, where it needed 12.

**The cause.** A link that broke within 60 s of a packet was dialled again, and a peer closes an idle link after 40 s. So every such closing looked like a failure.

**The fix.** A link is dialled again only if it broke within 30 s of a packet. The compiler checks that this is well below the idle time.

**The test.** `ConnectionPool.ALinkThatThePeerClosesAsIdleIsNotDialledAgain`, with a simulated clock.

**The cost.** None.
