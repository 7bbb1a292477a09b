# Pins on an idle pool stalled the next run

**Found by.** An independent review of 951aeee.

**How it showed.** One token pinned 28 steps of a small finished run for an hour. A much larger run was then accepted, and stood still for up to 45 s at a time.

**The cause.** `submit` did not count pins.

**The fix.** `submit` refuses a run that does not fit beside the pins, with the steps that it will keep, and says when they end. So that a token cannot keep the run out for ever, the refusal reserves its room: pins that are in the way are no longer renewed.

**The test.** `RetentionPolicyTest.ARunThatPinsWouldStallIsRefusedAndThePinsRunOut`.

**What it cost.** The operator may have to wait an hour before such a run is accepted. The list of holds has a new field. The review's own large run is now refused even without pins, since [it cannot keep every promise on those disks](../open/owed-step-never-comes-back.md#a-run-that-is-no-longer-accepted).
