# New seeds and the testers' scripts, after the fixes to release 0.6

A seed repeats only with the same code, so each line names its commit.

## The simulator at a8da98fd

| Seeds | Options | Failures |
|---|---|---|
| 5100001 to 5114000 | None | 0 |
| 5200001 to 5200500 | `--retries` | 0 |
| 5210001 to 5210500 | `--saved-seeds` | 1 |
| 5220001 to 5220500 | `--files` | 1 |
| 5230001 to 5230500 | `--small-caps` | 11 |

| Seeds | Message | Cause |
|---|---|---|
| 5220260 | "a removal has ended too early: the rows of series … are on fewer than two servers" | [A bug](../bugs/closed/series-was-given-out-with-one-copy.md), now fixed |
| 5230048, 5230217, 5230260, 5230448 | The same | The simulator took rows that a revocation had voided for copies. We read only the first two |
| 5230274, 5230307, 5230327 | "the snapshot of step … has 0 of 2 copies" | Full disks had made the pool skip it, with the alert that P80 promises. The simulator did not allow for that |
| 5230309, 5230318, 5230360, 5230365 | "the process ended: Killed" | They passed 60 s of CPU time on a crowded machine. The simulator's allocator wasted most of it |
| 5210419 | "the disks of s3, s4, s5, s2 are empty or damaged, and they are a majority" | The pool was right to wait. A newcomer had lost power before it stored a whole journal, and the storm then damaged three more of seven |

## The simulator at 829ae834

Of the seeds 5115001 to 5119000, only 5118933 failed, with "the process ended: Killed". It passed 60 s of CPU time on a crowded machine. Without that limit it passes, in 61 s.

## The simulator just before a412eb5d

Seed 5303765 failed with "later-1 is refused, though the disks have room". It was [a bug](../bugs/closed/old-size-of-a-resting-disk.md), now fixed.

Two more failed at a412eb5d.

| Seed | Message | Cause |
|---|---|---|
| 6101084 | "later-1 is refused: the pool no longer has this run's uploaded particles" | The run had waited for room, so the pool ended the upload, as P343 promises. The simulator did not allow for that. A first excuse, for any upload during which disks were filled, was rejected as wider than the promise. Since 0.8 the referee excuses it only if no run has advanced for the promised time, and the operator must then succeed with a second upload. In this seed that time is 2 s, and the run had waited from 17.55 s when the upload was ended at 19.61 s |
| 6104813 | "nothing has destroyed step 3, and yet an alert says: Kept step 3 of run simulated is lost" | [A bug](../bugs/closed/step-on-newcomers-was-called-lost.md), now fixed |
## The testers' scripts at a8da98fd

Of the 145 scripts that the testers of release 0.6 wrote, 139 showed no bug.

- Four showed bugs that were known to be open: a small cosmological file, half-written inputs, force checks with substeps, and a file for a pool of three with one server down.
- One could not be staged because of [a new bug](../bugs/closed/snapshots-counted-types-that-a-model-lacks.md).
- One waits for a series' step `since` to expire, and waited in vain. By reading, a series now keeps that step.

## Further seeds and the older scripts at a412eb5d

The seeds 6100001 to 6112000 ran with no options, and the two that failed are listed above.

Of the 141 scripts from earlier releases, 126 passed. Two more passed once their lent servers had `--guest`, and one once its fourth server had a lab of its own, since no lab may now hold half of the votes. Twelve could not stage their case.
Six of the seven scripts for suspected bugs passed. That of `leave` reported steps with one copy, but the pool had thinned those away. A copy that checks every kept step passed, with 57 of them where release 0.6 keeps 151.
