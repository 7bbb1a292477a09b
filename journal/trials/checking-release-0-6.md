# Checking release 0.6

Someone who wrote none of the code checked [the promises](../../tests/promises.md), and added the rows from P149 on. The rewritten manual left the words of all older rows as they were.
Every server was a process on one machine of 32 cores, whose load was often over 100. So the times say nothing about speed. No campaign was run twice on one commit.

## Campaigns before the final code

A seed that the list gives has the arguments given there.

| Commit | Seed | Campaign | Faults | Requests | Result |
|---|---|---|---|---|---|
| de4fe8ff | 9800 | `--groups one` | 6 | 2,755 | Passed, once two mistakes in the new checker were mended |
| de4fe8ff | 871 | Rare faults | 15 | 37,665 | **Failed** P141, by [rows that were not synced](../bugs/closed/series-rows-not-synced.md) |
| de4fe8ff | 213 | Several runs on small disks | 30 | 27,699 | Passed |
| de4fe8ff | 307 | From a file | 14 | 21,184 | **Failed** P141 in the same way, and P93 |
| 4f15cdde | 307 | The same | 14 | 19,716 | Passed |
| 4f15cdde | 9317 | Small disks and patient clients | 7 | 27,982 | Passed |
| 4f15cdde | 412 | Hangs, with the bound on gaps | 7 | 5,831 | Passed |
| 4f15cdde | 9801 | Hole substeps and groups | 18 | 37,312 | **Its check of P62 failed,** by a stall of the harness |
| 4f15cdde | 9802 | `departures.py` | 4 rounds | 5,237 | Passed |
| 4f15cdde | 9803 | `guests.py` | 6 rounds | | Passed |
| 734f7c98 | 306 | Several runs with substeps | 3 of 30 | 15,925 | **Failed** P3, P8, P93 and many others, by a history that lost its end |
| 734f7c98 | 9806 | As 9317, with `--groups` and `limits` | | | **Stalled** in the same way. Its record was not checked |
| 2fbafdf6 | 9806 | The same | 8 | 9,872 | Passed |
| 2fbafdf6 | 306 | Several runs with substeps | 16 of 30 | | **Stalled:** a branch waited 120 s while [32 steps were lost](../bugs/open/many-lost-steps-come-back-slowly.md). It had two crowded cores. Its record was not checked |

The last four used a build with little optimisation.

## The final code

This is the release build of b5f19cae.

| What ran | Faults | Requests | Result |
|---|---|---|---|
| Seed 9801 | 18 | 19,771 | Passed |
| Seed 9805, `one rows crashes pauses cut_off_lab black_out` on 72 servers | 19 | 31,342 | **Failed** P15 once in nine: a cut lab cost 6.9 s, for a bound of 6.3. The pool shared 12 cores at a load of 240. All else held |

## What broke

**Every pool stopped at the first thinning of a history.** One branch kept a history's end beside it, and set it in `push`. Another made `thin` faster by no longer calling `push`. They merged without a conflict, and a thinned history then ended at step 0.
Leaders refused their own appends, and servers denied committed steps. The fault was on the integration branch for a quarter of an hour, and 2fbafdf6 has the mend. An expected failure showed it first, because its message was read: such a test hides any new cause.

**A new token got a 401 (P93).** With seed 307, four of 61 requests were refused just after their tokens had been issued. 22e72bf9 mended the likely cause, and the seed then passed. One more was refused at 734f7c98, for [another reason](../bugs/closed/new-token-got-a-401.md).

**A pin seemed to outlast its time (P62).** With seed 9801, a step was still stored 312 s after it had been pinned for 100 s. But the harness had taken 171 s to cut the power, and time does not pass in an outage.
By the pins' numbers, which are the pool's clock, about 120 s had passed, and the check allows 200. The checker was left as it is.

## Tests that could not fail

- **The campaigns never got a catalogue of groups,** since their client gave up after 4 s. `--groups` adds one that waits. It is an option, so that the listed seeds keep their load.
- **One planted bug of 70 escaped.** `barrier-without-a-majority` passed 100 seeds of its situation, since eff23398 made a barrier wait for the append under way. 403eece6 plants it without that wait too, and the first seed catches it.
  No situation catches the narrower bug, which shows only between two appends.
- **[The test of forked workers](../changed-tests.md#the-last-changes-before-release-06)** had lost its power with a mend.
- **Three expected failures passed.** That of late owed steps passed only with idle cores, and took 60 s on busy ones. That of readers on full disks accepted a refusal. Both are now stricter, and failed in their one run.
  That of full uplinks passed here too, but [its bug shows in about one pool of seven](../bugs/open/full-uplinks-look-like-silence.md).

## The old cases

The reviewers' 142 scripts ran at de4fe8ff. None showed its bug, 129 passed, and 13 could not stage their case.

| Cases | Why they were not staged | In a form that follows the product |
|---|---|---|
| Three about etcd, and `revoke` after a far commit | The situation can no longer arise | |
| Strangers' open files, and a folder that outgrows its limit | They import the tests' helpers for etcd | Passed |
| Two that empty a majority of the disks, and a second founding | The pool now waits for `trust-disks` | Passed |
| `latest` after a replay | It waits for the replay to stop the run | Passed, with a lag of 14.1 s |
| A run from a sample | Its `--G` contradicts the file's units, which is now refused | Passed |
| Abandoned uploads, and a lowered `--disk` | The stores no longer grow as the scripts expect | Passed |

## Other checks

- **Upgrades** passed at 4f15cdde and at e7c911b8, which computes the holds. That covers live pools of eb82e7a, and stored ones of every release. Two further pools of eb82e7a had thinned, rescheduled, replaced and paused runs, and a branch of a deleted branch.
  All of their 88 held steps were unchanged a minute after the upgrade.
- **A soak** of 30,000 steps with 23 faults ran at 4f15cdde. From step 8,000 on, memory stayed between 69 and 76 MB, and open files and stores were level. Its record was not checked.
- **Early hangs.** At 4f15cdde, with 500,000 particles a server and steps of about 1.2 s, a worker that hung after step 2 or 10 cost a gap of 4.0 or 3.4 s, and the leader 4.7 s. All are within P15.
- **The address sanitizer** reported nothing at f45689e5, in the unit tests and in a campaign with five faults on four servers (seed 9813). The tests of gravity were ended after 22 minutes of CPU time.
  `HedgedWalks.ChangeNoRecordAndNoEnergyInAnyKindOfRun` **failed** under it, since no helper's kicks were used.
- **The thread sanitizer** reported no race at f45689e5 in the 14 programs of unit tests that finished. Those of gravity and balancing were ended for lack of time. **Servers crash under it,** like the tests of the catalog and the consensus, so no pool was checked.
  `map_field.h` gives protobuf's maps two more fields under that sanitizer, which Debian's library lacks, and the crashes are in those maps.
