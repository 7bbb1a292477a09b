# Repeating the audit

Three reviews of 488c0e0 found ways to lose stored steps, to stall a run, and to report a wrong number. An independent review, by someone who
wrote none of the fixes, repeated each case with real processes on d55966e or on 74d73f5. **None of them came back as it was first described,** but replays gave another way to stall a run.
That, and what remains, is below the table.

The pools had two to six servers on five shared cores, so the times are rough. Each case was tried once unless a number is given. To *wipe* a server is to kill it,
empty its folder and start it again. *Exact* means that an export had the digest that `evolve` gives.

The last column names the test that covers the case. **Each system test in it was run against the program of 488c0e0, and failed there.** Eight of them
failed by waiting 200 s for what the fault prevents, and the test of a control run because its parameter is new.
The unit tests, marked †, use interfaces that are newer than 488c0e0, and were not run against it.

## Verdicts

| The fault at 488c0e0 | What happens now | Test |
|---|---|---|
| Repair sent copies again and again on slow links: 192 s and 971 MB at 20 Mbit/s | 20 s and 123 MB, with the same leader | `test_slow_repair.py` |
| One token's pins on small disks cut the run to 2% of its pace, and cost half of its kept steps | 1,364 steps against 1,379 without the token, and 12 kept steps in both | `test_disk_ranks.py`: `greedy_token` |
| Plain reading on small disks cut the run to 30% of its pace | 1,604 steps against 1,697, and 17 kept steps in both. All 425 queries were answered | The same |
| Another program's files thinned a finished or paused run | All 21 and all 24 kept steps stayed. The same script cost 488c0e0 six of 21 | `test_disk_ranks.py`: `another_programs_files`, added by this review |
| With every free byte taken, the pool had no leader and `pause` failed | It keeps a leader, and `pause` takes under a second | `test_disk_ranks.py`: `every_free_byte` |
| A run that could not fit was accepted | It is refused, and the next run starts | `test_disk_ranks.py`: `cannot_fit` |
| `--replace` deleted the old run although the new one failed its first step | The old run stays, and its later steps are exact | `test_replace_and_branch.py`: `fails_its_first_step` |
| Deleting or replacing a parent took its branch's earlier steps | They are exact, a replay works, and the record verifies from step 0 | `test_replace_and_branch.py`: `keeps_its_past` |
| The steps just before a replacing branch of a long run could not be replayed | Steps 3990, 3993 and 3999 are exact, and 3990 starts from 4000 | `test_replace_and_branch.py`: `just_before` |
| The hundredth replacing branch in a row was refused | 105 were accepted, and steps 0, 1 and 50 are exact | `run_list_test.cpp`: `ReplacedParentsDoNotCountAsRuns` † |
| A run could be named like another's ID | The name is refused | `test_replace_and_branch.py`: `like_an_id` |
| Lost kept and last steps never came back | With two of five servers wiped, three runs were whole again within 10 s | `test_lost_steps.py`: `come_back_for_good` |
| One lost step ended the scheduled snapshots | They go on to the last step | `test_lost_steps.py`: `go_on_past_lost_steps` |
| A branch from a lost step never started | It ended after 4 s, with the right digest | `test_lost_steps.py`: `branch_from_a_lost_step` |
| A lost upload raised no alert | It has an alert, is counted, and its run is `blocked` | `test_lost_steps.py`: `lost_upload` |
| A replay could start from a lost step, and fail | Among lost recent steps, it started from a whole one, and was ready in 4 s | `replay_list_test.cpp`: `AReplayWhoseSourceIsLost` † |
| `remove` never ended once the pool turned to another run | It ended after 56 s | `test_removal.py`: `lower_steps` |
| Queries for a lost recent step made `remove` demand `--force` | It took 1.3 s without | `test_removal.py`: `need_force` |
| Revoking a server gave up a step's last copy in silence | The command names the steps, and they come back exact | `test_removal.py`: `revoking_a_lab` |
| A pin was confirmed before its second copy existed | The step outlived a second loss, three times of three | `test_kept_steps.py`: `confirmed_only` |
| Steps on which visitors stay were not repaired | Two servers died 45 s apart, and all 117 queries were answered. 488c0e0 refused 9 of 105 | `test_kept_steps.py`: `visitor` |
| One token could take all brief pins | A token that read 2,290 steps got 429s, and another token got all of its 10 answers. This small case did not harm the other token at 488c0e0 either | `storage_policy_test.cpp`: `OneTokenGetsAQuarter` † |
| A server that was behind said 404 or 410 | A server whose links were cut said 503, six times of six | `test_final_refusals.py`: `cut_off`. For the 413, `service_test.cpp` † |
| Resuming `driftwell run` dropped all pins | The pinned step is served a minute later | `test_resume.py`: `pin_outlasts` |
| An upgrade from 0.1 let a revoked lab back in | In a pool of the real 0.1, its server is refused, also with an empty disk. All 11 kept steps are exact | `test_upgrade.py`: `stays_out` |
| Seeds 9131 and 3969 of the simulator failed | Both pass, and so does 2463. The simulator has changed, so this does not show that the old cases pass | The simulator's campaign |
| `bound` gave 0 for a living satellite | Within 0.3% of direct unbinding at five steps, down to a bound fraction of 1.3% | `test_bound_and_centres.py`: `small_remnant` |
| `bound` could drop a black hole | Its mass of 0.05 is there | `test_bound_and_centres.py`: `black_hole` |
| `centres` missed a nucleus by 0.15 and 0.47 kpc | It is 0.002 kpc off in both cases, and `frame` is within 0.004 | `test_bound_and_centres.py`: `nucleus_of_a_galaxy`. The test of `frame` passes on 488c0e0 |
| Pericentres of 6, 10, 10 and 20 kpc came out as 13, 16, 18 and 41 | They are 5.9, 8.9, 10.6 and 21.2 | `test_galaxy_models.py`: `nuclei_pass` |
| G and the units could disagree | With `--G 1` the time is 0.00666 Gyr, not 1.38. Given parsecs and solar masses, G follows them | `test_formats.py`: `units_agree_with_G` |
| A missing galaxy, unknown IDs and `axis=y` with `vlos` gave empty or reversed answers | Each is a 400 | `test_disc_queries.py`: `senseless_requests`, `tracks_of_nothing` |
| A control run had another time step | With `alone=1` it has the same | `test_galaxy_models.py`: `control_run` |
| The last digits of `rotation-curve` depended on the split | Two and five servers give the same bits. Its time within the step was not checked | `test_disc_queries.py`: `split` |

The guides now say that IDs rise with the radius, and that a first external potential sends a branch through the operator's machine.

## New findings

The review then combined features, and found two more faults. Both have been mended.

- **Replays got round the limit on pins.** One token held 22 replayed steps on disks that had room for 3 pins, and the run fell to a quarter of its pace.
  A replay is now granted only if the room of pins has space for it. On an idle pool that room was too large, and the next run waited for the pins to end.
  Pins there now leave room for another run.
- **Full disks were taken for lost ones.** When both holders of a slice refused writes, an alert said that nobody held it, and the pool began to recompute
  from step 0. It now says that the disks are full, and waits for room for three minutes first. A rule that took etcd's seats from full servers had
  made this worse, as each new etcd cluster needs room of its own, and it was removed again.

## Beyond the first reviews

| Case | Result |
|---|---|
| Random runs, branches, replacements, deletions, pins and replays, with wipes, restarts, removals and revocations | Three campaigns of eight minutes had 47 branches and 59 faults, and all 869 exports were exact. A fourth ended at the lost upload that is described below |
| One token replays old steps on small disks, and holds them for an hour | **It stalled the run:** 625 steps against 2,860 in five minutes, and the pool then said that it must recompute from step 0. Since 7e21fa5 the token gets 3 steps, and the run makes 1,030 against 1,044. The test is `room_for_pins` in `test_disk_ranks.py` |
| Clients ask for short replays without pause while lost steps are restored | At d55966e the lost steps were not back after 360 s. At 1077857 all were back in 66 s |
| Another program keeps the leader's disk full | Another server leads, and the longest gap in two tries was 2 s |
| A command is sent to a server that is cut off, after a run's name was used again | `delete` waits, and deletes the right run. The test is `runs_name` in `test_final_refusals.py` |
| A lab is revoked after kept steps were thinned | With the same room nothing changes. With more room some thinned steps are kept again, and those that were exported are exact |

## What remains

- **A lost recent step is not recomputed unasked.** A client that kept asking for one got 503 for over two minutes, with no alert. A request for its replay brought it back in 2 s.
- **Snapshot files on a wiped disk are not written again.** `/v1/snapshots` lists them in `missing_steps`, and there is no alert.
- **Steps that are pinned while the pool is idle can stall the next run.** On four servers with `--disk 300MB`, one token got 27 replayed steps of a finished run at 8520e56. The next run
  was told that there was room for 13 kept steps. After two minutes it had made 137 of its 200 steps, and was waiting for room.
- **A read by name can come from a deleted run.** `driftwell record --run x`, sent to a server that is cut off, writes the record of an earlier run of that name. It now warns of this.
- **A branch on another grid is an upload.** When two servers were wiped just after one was submitted, it stayed `blocked`, although its parent had the step.
- **A replacing branch is told of its room "until the old run is gone".** But its parent's earlier kept steps stay, and so the room does not grow.
- **A circular orbit does not stay one if the companion is heavy.** With a tenth of the mass it sank from 50 to 30 kpc in 0.8 Gyr. Driftwell warns that friction will shrink it.
