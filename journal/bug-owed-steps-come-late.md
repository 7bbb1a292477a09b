# On small disks, a step that was just shown can answer 503 for longer than its 30 s (open)

**Found by.** An independent tester's check of the promises.

**How it shows.** A step that a header, a status or a history has named should be readable for 30 s more. On four healthy servers with disks of 40 MB, a client asked for a step 15 s after a status had shown it.
It waited 20 s and got a 503. In a campaign on small disks, such a step came only 82 s after it had been shown. A client that keeps asking gets the right answer, and never a 410. The same goes for a step that has just been released.
By the guide, a token that is owed 512 steps at once gets a 429 for the next. That was not tried.

**The cause.** The disks have no room for the recent steps, so the step is [owed](../docs/internals/storage.md#owed-steps), and the pool recomputes it from the nearest stored one. The run has moved on meanwhile, and keeps two thirds of the pool's time.

**What was tried.** Owed steps are themselves the fix for [a shown step that was gone for good](bugs/shown-step-is-gone.md). That entry has the two ways to keep the promise in full.
A status could show only steps that stay, and would then lag by up to 45 s. Or the run could slow down for its readers, which another promise forbids. Neither was built.

**Waypoints.** Most of the wait was distance: the nearest stored step was the newest, 15 to 30 s of computing away. Now a run without room for its recent steps leaves one behind every 7 s, for 45 s, if three slots are free.
There was no room for those in a run's first 45 s, since its first few seconds had been promised and had taken it all. So a run now gets a third of that room at once, and the rest as its recent steps grow older.

On four disks of 40 MB, a client asked three times for a step that had been shown 20 s before. The two builds ran side by side, on two cores that other programs also used.

| | The three waits |
|---|---|
| Before | Over 62 s, 57 s and 56 s |
| With waypoints | 4 s, 18 s and 2 s |

The bug stays open, since disks with no three free slots get no waypoints, and a busy pool can still need over 20 s. `RetentionPolicyTest.AnOwedRecentStepLiesSecondsFromAStoredOneIfTheDisksHaveRoom` checks the spacing.

**The test.** `tests/known_issues/test_owed_steps_come_late.py`, which is expected to fail.
