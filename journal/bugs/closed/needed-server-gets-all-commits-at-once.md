# A needed server that was far behind got all its commits in one message

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it showed.** One server of three was paused for 3,000 kept steps, and woke just after the leader had been killed. With 0.5 Mbit/s between the servers, the run did not go on in two minutes.
An earlier trial with 2 Mbit/s had passed. Another had failed, but its clients shared the slow link, so it proved nothing.

**The cause.** [Pieces](many-commits-in-one-append.md) served only the servers that the pool could do without. A needed one got everything in the epoch's first append.
The reading had missed a second way: if that server stood for election, each answer to its polls carried all that it lacked, and came too late.

**The fix.** A leader that needs such a server opens no epoch until it has fetched the pieces, and the status says so. Meanwhile it repeats its prepare round, so that nobody else stands.
A voter that is far ahead of a candidate sends no commits in a pre-vote, and the candidate then gives it the time to stand. Both only delay a campaign or an epoch, which the model of the consensus allows at any point.

Neither may stop the pool for ever. So the leader sends the whole append if no piece has arrived for twelve suspicion timeouts. A candidate asks for whole answers once it has been put off eight times, or if it has the operator's `trust-disks`.

**The test.** `test_a_needed_server_catches_up_over_a_slow_link`, which fails without the fix. A third of the simulator's seeds have pieces of eight commits, and so reach the wait too.

**The cost.** On a fast link, such an epoch opens a few prepare rounds later.
