# The upgrade from version 0.1 dropped kept steps

**Found by.** An independent review of 951aeee.

**How it showed.** An independent review upgraded a finished run with 701 kept steps, and 365 of them were gone within a minute. A run whose `--keep-every` had been changed lost 5 of 8, with no alert.

**The cause.** The upgrade turned the old list of steps into one hold with the present stride. It also did not mark the steps as reviewed, so the leader took them for new ones and thinned them to the present budget.

**The fix.** Each evenly spaced series in the old list becomes a hold of its own, and all of them count as reviewed. An old step then goes only when a new one needs its room.

**The test.** `RetentionPolicyTest.AnUpgradeHoldsExactlyTheStepsThatTheOldVersionKept`.

**What it cost.** Nothing.
