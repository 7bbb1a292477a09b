# A disk that had hung before was waited for eight times as long

**Found by.** An independent review of 951aeee.

**How it showed.** One of five disks hung three times. The pool stood still for 8 s, then for 20 s, and then for the whole 100 s of the hang.

**The cause.** The limit was eight times the slowest recent write, and a write that had been declared hung counted as one.

**The fix.** In [the rule about progress](hung-thread.md), delays that ended in time can at most double the limit. One that was overdue raises it only if the pool committed nothing while the server was
away, since giving up was then of no use. A raised limit expires.

**The test.** The simulator's situations `hangs-again` and `long-writes`.

**The cost.** A disk that blocks a write for over 14 s is now left out each time, as long as the pool can go on without it.
