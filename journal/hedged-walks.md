# Hedged walks

**The problem.** Every server waits for the slowest in every step. On the working day of 80 one-core machines, that cost 1.71 ideal steps of 7.2 ([the parts of the day](parts-of-the-day.md)).
The slowest server was the same as in the step before only one time in seven, so no balancer can remove this loss.

**What we built** is in [the guide](../docs/protocol.md#hedged-walks). It rests on [hot slices](hot-slices.md).
