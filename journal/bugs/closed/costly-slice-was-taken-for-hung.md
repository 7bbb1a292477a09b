# A sound server with a costly slice was taken for hung

**Found by.** An independent tester of the limits (a model).

**How it showed.** 15,000 light particles lay in a small clump where the pulls cancel, which made a step about 40 times as costly. In two runs of three, a server logged that its compute thread had not finished a job in 7 s, and gave up its work for some steps.

**The cause.** A turn of the walk took a fixed number of particles, whatever they cost, and its smallest piece was a bucket of up to 4,096. A leaf that walks again can cost a thousand times as much as an ordinary one. So one turn took seconds, where the watch for spinning threads expects milliseconds.

**The fix.** Both are bounded by the cost that the walk counts. A bucket's job that has cost 20 ms leaves its remaining packets as jobs of their own, and a server's turn ends once it has cost about three times as much as usual. No bit changes.

**The cost.** Each packet that is left repeats the first stage of its bucket's second walk. An ordinary bucket costs 1 ms, and is never divided.

**The test.** `ForcePass.CostlyParticlesMakeNoLongTurn`.
