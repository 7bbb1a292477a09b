# A replayed step was gone the moment that it was released

**Found by.** An independent tester of the core.

**How it showed.** Two seconds after `DELETE …/pin` a replayed step answered 410. Any other pinned step stays for 45 s more.

**The cause.** The pins that a finished replay hands to its clients had no period of notice.

**The fix.** They get the same notice as other pins.

**The test.** `ReplayListTest.AReplayedStepStaysForAWhileAfterItsRelease`.

**The cost.** A released step takes room for 45 s more.
