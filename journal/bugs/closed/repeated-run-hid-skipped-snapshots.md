# Repeating `run` after skipped snapshots gave status 0

**Found by.** An independent tester of the physics and the files.

**How it showed.** `run` failed because its snapshots could not be written. The same command then ended with status 0, although they were still missing.

**The cause.** It excused every alert that was there when it started.

**The fix.** It fails for as long as the run that it follows has skipped snapshots. Another `--snapshot-every` is a new request, and ends the alert.

**The test.** `test_a_run_whose_snapshots_were_skipped_fails_and_says_why`.

**The cost.** Skipped snapshots are not tried again, so later resumes with the same period also end with status 1.
