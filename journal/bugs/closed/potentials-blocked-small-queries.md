# One query for potentials blocked small ones for minutes

**Found by.** An independent tester of queries (a model). Our own [claims of memory](wide-queries-exceed-memory.md) had caused it.

**How it showed.** On servers with `--memory 1GB`, a token's small cutouts and pictures got a 429 for as long as its potentials were computed.

**The cause.** All answers shared an eighth of the memory, however much more was free, and only the first in line could enter. The potentials took the token's whole share.

**The fix.** An answer enters whenever the server can afford it. A token's largest answer does not count against its share.

**The test.** `AnswerMemoryTest.ALargeAnswerDisplacesCachesAndHoldsUpOnlyThoseThatDoNotFitBesideIt`.

**The cost.** Several tokens' answers together can displace more of the open slices.
