# A revocation dropped kept steps of an earlier schedule

**Found by.** An independent review of 951aeee.

**How it showed.** A branch shared the kept steps of a deleted parent whose `--keep-every` had been changed. After any server was revoked, 6 of its 8 kept steps answered 410. The same could happen to the steps that version 0.1 had kept.

**The cause.** A revocation makes the holds anew from the present schedule. It erased every old hold that reached as far as the new one, whichever steps that covered.

**The fix.** An old hold is erased only if the new one covers all of its committed steps. Otherwise it stays, and ends with the newest step.

**The test.** `HoldRestorationTest.ADeletedParentKeepsTheStepsOfAnEarlierScheduleForItsBranch` and `StepsThatAreKeptBeyondTheBudgetStay`.

**What it cost.** Nothing.
