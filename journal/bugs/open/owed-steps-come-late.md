# On small disks, a step that was just shown can answer 503 for longer than its 30 s (open)

**Found by.** An independent tester's check of the promises.

**How it shows.** A step that a header, a status or a history has named should be readable for 30 s more. On four healthy servers with disks of 40 MB, a client asked for a step 15 s after a status had shown it.
It waited 20 s and got a 503. In a campaign on small disks, such a step came only 82 s after it had been shown. A client that keeps asking gets the right answer, and never a 410. The same goes for a step that has just been released.
By the guide, a token that is owed 512 steps at once gets a 429 for the next. That was not tried.

**The cause.** The disks have no room for the recent steps, so the step is [owed](../../../docs/internals/storage.md#owed-steps), and the pool recomputes it from the nearest stored one. The run has moved on meanwhile, and keeps two thirds of the pool's time.

**What was tried.** Owed steps are themselves the fix for [a shown step that was gone for good](../closed/shown-step-is-gone.md). That entry has the two ways to keep the promise in full.
A status could show only steps that stay, and would then lag by up to 45 s. Or the run could slow down for its readers, which another promise forbids. Neither was built.

**Waypoints.** Most of the wait was distance: the nearest stored step was the newest, 15 to 30 s of computing away. Now a run without room for its recent steps leaves one behind every 7 s, for 45 s, if three slots are free.
There was no room for those in a run's first 45 s, since its first few seconds had been promised and had taken it all. So a run now gets a third of that room at once, and the rest as its recent steps grow older.

On four disks of 40 MB, a client asked three times for a step that had been shown 20 s before. The two builds ran side by side, on two cores that other programs also used.

| | The three waits |
|---|---|
| Before | Over 62 s, 57 s and 56 s |
| With waypoints | 4 s, 18 s and 2 s |

`RetentionPolicyTest.AnOwedRecentStepLiesSecondsFromAStoredOneIfTheDisksHaveRoom` checks the spacing.

**Reserved waypoints.** The pool of the test had room for three waypoints, and left none. They needed slots that the disks reported as free, but logs fill two thirds of a small disk until something takes their room.
A run with steps of a second got none either, since they had to lie 48 steps apart. And no replay started from the recent steps that stayed only for an earlier promise.

Now `submit` reserves three waypoints, and they get planned room (`src/cluster/retention/waypoints.h`). Three lie 12 s apart, and six 6 s. A run whose last 45 s fit in the reserve keeps all of them.
On four disks of 20 MB, a step from 25 s before then came in 9 s, and in 10.5 s beside the largest run that is accepted. Those are single trials. `WaypointTest` and `WaypointsAtEachPace` check the rule.

**What it cost.** A run of over 96 steps needs room for eight steps. So the largest one is a fifth smaller than before on three machines, and 37% on ten. Each waypoint gets bases of its own.
In the model of a working day, steps of 1 s on 12 GiB write 13.0 bytes a particle instead of about 10, and with steps of 1.4 s on 8 GiB, 12 of 11,989 queries need a replay instead of 6.

**Why it stays open.**

- A step that was read stays for its visitor, and takes a waypoint's room. In both trials, the next two reads got a 503. We left that rank, since a visitor would otherwise wait for a replay at each query.
- A replay is promised only a tenth of the cores and the idle time. It ran at about a third of the run's pace, so the longest way from three waypoints takes all of the 20 s. On a pool without idle time no reserve short of every step is enough.
- A run of up to 96 steps gets no reserve.

**The test.** `tests/known_issues/test_owed_steps_come_late.py`, which is expected to fail.
