# A sound lab was left out for another lab's slow uplink

**Found by.** The work on [the unfinished redesign](../../decisions/the-unfinished-redesign.md).

**How it showed.** In simulated pools of three labs, one lab's uplink was slowed, and the leader relieved another lab. With all three uplinks equally slow, it relieved the labs in turn.
Both were seen during the redesign that was not finished, in code that the main line shares. The fix comes from there too.

**The cause.** A lab with a slow uplink accuses those to whom it sends, and to be accused counted double. Also, 60% of the evidence was enough to relieve a party, but each of three labs is at one end of two thirds of the links between them.

**The fix.** To be accused counts double only when a silence is to be explained, and otherwise breaks ties. A lab must have 60% of the evidence beyond the share that it would have by chance.

**The test.** `Blame.BlamesALabWithASlowUplinkAndNotTheLabToWhichItSendsMost` and `Blame.NoLabOfThreeIsClearlyAtFaultIfAllLinksBetweenThemStall`.

**The cost.** In a pool of few labs, it takes clearer evidence to relieve a lab for its delays. The rule for a lab that falls silent is the same.
