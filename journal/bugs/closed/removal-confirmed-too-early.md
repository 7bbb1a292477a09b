# `remove` succeeded although the server was still a member

**Found by.** An independent review of 951aeee.

**How it showed.** Two of four servers were being removed. The operator also gave `leave` for one of them, which was refused for lack of a majority. That server's
`remove` then ended with status 0 at once. Nothing had been copied, and without the two disks seven of seven kept steps lacked a second copy.

**The cause.** Any refused order about a server erased its pending departure, and the leader took "no pending departure" to mean "done".

**The fix.** A removal is confirmed only if the membership lacks the server. A refused drain leaves a removal alone. When a departure is called off, every request that
waits for it is refused.

The simulator's seed 295 then showed a second case. A leader that was being removed stepped down at once, and the next one took it for absent. So it was switched off while it
was still the source of a copy. A departing leader now steps down only when nothing depends on what it stores.

**The test.** `driftwell_sim --staged drain-during-removals`.

**The cost.** The removal of a leader always waits for its recent steps to expire, like that of any other server.
