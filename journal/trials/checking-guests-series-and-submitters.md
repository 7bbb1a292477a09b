# Checking guests, series and submitters

Someone who wrote none of the code checked [the promises](../../tests/promises.md), and added the rows from P134 on. No run lost a step or gave a wrong answer. One limit could be passed, and a power cut made finished series be computed again.
All runs shared two to four cores of a machine whose load was 30 to 120, so nothing here judges gaps or speed.

## Every run

A *trial* is a script that was written for this check and is not in the repository.

| Seed | Commit | What ran | Result |
|---|---|---|---|
| 9301 | ef95b72a | `full_campaign.py --extra --patient --disk 300MB one`, with 8 faults and 14,090 requests | **Failed** P62, by a gap in the checker. All else held, with 99 rows of series |
| 9302 | ef95b72a | `guests.py`, 6 rounds | **No verdict,** by a race in the harness |
| 9302 | ef95b72a | The same, with the harness mended | Passed, with 1,278 requests |
| 9303 | ef95b72a | A trial of about 60 commands by submitters: others' runs, operators' commands, eight submissions at once, branches, snapshots, revoked keys and bad values | No right was exceeded. Replaced runs were not counted |
| 9309 | ef95b72a | A trial of replaced runs | **Broke** P143 |
| 9304, 9305 | ef95b72a | First forms of the trials 9314 and 9313 | Ended by hand, since the scripts took a replay's 202 for "not ready". All checks before that passed |
| 9313 | ef95b72a | Holes with K = 2, 3, 5 and 7, one to three substeps and both recoils: a kill in each run, branches that keep or change the settings, exports, `--backward`, and 12 replays | All had the digests of `evolve` |
| 9314 | ef95b72a | A killed pool of eb82e7a with 20 runs, deletions, a pin, a revoked token and a branch of a deleted branch, opened twice | 30 steps had the same bytes. A resumed run and a replay had the old bits |
| 9312 | ef95b72a | 330,000 particles on three servers with `--memory 160MB`. Cache files were deleted, cut, zeroed or had bits flipped 627 times, beside five kills | All 1,843 answers matched NumPy on `evolve`'s snapshots |
| 9307 | ef95b72a | The same, and 378 files got the whole contents of another | All 1,593 answers matched, but 109 requests got a 503 |
| 9310 | ef95b72a | 20 orders of series through 16 faults: kills, an outage, old and empty disks, and flipped bits in the series' files | The 16 that were not deleted had the rows of a pool without faults. The other four stayed deleted |
| 9315 | ef95b72a | `full_campaign.py --disk 100MB several`, with `--substeps 3`, 6 faults and 11,590 requests | Passed |
| 9316 | ef95b72a | The satellite tutorial as written. A submitter's arrays from Python, and a suite of 20 with `until` and a kill | Passed. The remnant ended 4.9 kpc from the orbit, and the suite had the digests of `evolve` |
| 9317 | 30f5a0b1 | `full_campaign.py --extra --patient --disk 100MB one kill_leader terminate cut_off_lab return_on_old_disk black_out destroy_both_holders overlap --particles 5200`, with 17,591 requests | **Failed** P141. All else held |
| 9318 | 30f5a0b1 | A trial: 120 of 150 runs deleted, and then an outage with two old disks. Three catalogues of 140,000 particles, each with a kill. The job for Slurm, under bash. Two labs removed their servers | No run came back. The catalogues had the bits of another pool's. Five wrong removals were refused, and every step kept two copies |
| 9319 | 30f5a0b1 | The trial 9309, after fd05010e | Passed |
| 9320 | 30f5a0b1 | `guests.py`, 4 rounds | Passed |
| 9321 | 30f5a0b1 | The trial 9314 | Passed |
| 1100000 to 1100079 | 30f5a0b1 | The simulator | Passed |

Nothing was aimed at the memory account, `--cores`, the copying after a restart or the page. No code after 30f5a0b1 was run.

## What broke

**Finished series did not outlast a power cut of the whole pool (P141).** Their rows are never synced, and the harness drops all that is not. With seed 9317, 11 of 12 series then answered 503, and were replayed only once a client asked.
Each came back right within 9 s, as the guide says, but in a long run that replay would be long too. It has been [mended since](../bugs/closed/series-rows-not-synced.md).

**The campaigns do not check `groups`.** Their client gives up after 4 s, and in the seeds 9301 and 9317 it never got a catalogue.

**A submitter could pass its `--disk` without bound (P143), until fd05010e.** With a limit of 1 MB, submit a run of 0.75 MB, replace it by a tiny one, and repeat. `resume --run ID` then brought each replaced run back unchecked, and three came to 2.27 MB.
A replaced run from a file also kept its first step, and counted as nothing.

**The check that pins expire did not know of series (P62).** With seed 9301, step 90 was stored although no client had named it for 200 s. A series had asked for it 164 s before, and its replay had last begun 18 s before.
The checker now counts a series as asking until a client first gets the row. With that, the same record passes. That series of five rows took almost three minutes, since its replays queued behind those of lost steps.

**A client of `guests.py` could choose a guest that had never been started,** which ended the campaign with a `KeyError`.

**A cache file did not say inside which slice it holds.** One with the contents of another passed its checksums, and the front server refused the answer only because the count of particles was wrong.
No usual crash or bad sector has this effect, and without such exchanges no request was refused for it. Since f5956ef2 each file begins with its name, but the trial was not repeated.

## The record of seed 8218

[The claim that no copy was missing](a-copy-that-was-not-missing.md) is supported. A second reading of the final folders, which also checked each payload's checksum, found all 18 slices of step 1517 on at least two of the six servers, without counting any fetched base.
Nine copies are bases from before the freeze. The other 29 are logged changes, each with a base that its holder made itself afterwards. None is on the removed server.

For those 29, it is an inference. The bases on which their chains began are gone, so it rests on the store's rule that a change is listed only while its parent is (`Catalog::add`). Why the export failed remains unknown.
