# Kept steps were dropped even if that could not help

**Found by.** An independent review of 951aeee.

**How it showed.** Another program filled disks that mostly held a finished run. A small run that wanted steps lost a quarter of its kept steps every 90 s, and never got room for a step.

**The cause.** The rule was to drop a quarter after each wait. It asked neither how much room was missing nor how much a drop would free.

**The fix.** The disk planner says how many bytes must go before two machines get steps again. The policy drops as few steps as free that much, and none if all of them would not. It notes the drop in the holds, so that no leader drops more before the run has committed a step.

**The test.** `RetentionPolicyTest.NoKeptStepGoesIfAllOfThemCouldNotMakeRoom` and `NoMoreKeptStepsGoUntilADropHasLedToACommit`.

**What it cost.** A hold has a new field. If a drop frees less than was estimated, the run waits for the operator, with an alert, instead of dropping more.
