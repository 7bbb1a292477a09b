# A recent step was gone after several removals (open)

**Found by.** The simulator, with seed 97432, the only one of 20,000 to show this. Version 0.4.0 fails with the same seed.

**How it shows.** The operator pauses and resumes runs, and removes several servers. The disk of the first is given up. Later the referee finds no copy of a step that was shown about 35 s before, and that it counts as recent.

**The cause.** It has not been found. A removal may have given up the step's last copy, or the referee may be wrong.

**What was tried.** No fix. It was found after the last change to the code.

**The test.** `tests/known_issues/test_recent_step_after_removals.py`, which is expected to fail.
