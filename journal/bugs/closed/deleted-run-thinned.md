# A deleted run could lose kept steps that its branches share

**Found by.** The work on [the unfinished redesign](../../decisions/the-unfinished-redesign.md).

**How it showed.** The simulator found it while the consensus was being redesigned.

**The cause.** A deleted run stays active until its steps under way have ended, and its kept steps were reviewed meanwhile like any others.

**The fix.** A deleted run is not thinned.

**The test.** `RetentionPolicyTest.ADeletedRunIsNotThinned`.

**What it cost.** Nothing.
