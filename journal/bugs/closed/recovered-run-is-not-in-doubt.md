# A replaced run that was brought back showed no doubt

**Found by.** An independent tester of the core.

**How it showed.** A server flipped bits in one run, and was caught only during the run that replaced it. The operator then went back to the
first run. Its status and its record had `in_doubt: null`, although its steps were spoiled.

**Cause.** A conviction marked only the visible runs.

**Fix.** It also marks those that can be brought back. They get no alert, and no step is held for them, since they store none.

**Test.** `RunListTest.AReplacedRunIsInDoubtWhenItIsBroughtBack`. It was seen to fail without the fix.
