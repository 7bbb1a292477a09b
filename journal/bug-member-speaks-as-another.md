# A member can speak as any other member (open)

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it shows.** It claims to forward the message. So it can plant the answer to a wide query, release others' pins, have an honest server barred, and make a starting server exit. It can also use a command that it has held back. [The page on security](../docs/concepts/security.md#what-a-hostile-member-could-still-do) admits all of this.

**What is left to do.** No fix was tried. Forwarded messages need a proof of their sender, which changes the servers' protocol.

**The test.** None yet.
