# Every run of the full tests while the bugs of 951aeee were fixed

No commit was run again in the hope of a pass. The machine was crowded in all of these runs.

| Commit | Result | What was done |
|---|---|---|
| e7b64fe | Ended at 81% of the system tests, with four failures | Two situations of the simulator and one test of lost steps were [staged wrongly](../changed-tests.md). The hostile seed 87 had found [a bug](../bugs/closed/promise-at-the-ceiling.md) |
| 95d4adc | Cut short by a restart of the machine, with one failure | `trust-disks` was [refused too early](../bugs/closed/trust-disks-refused-too-early.md) |
| 48cfc64 | Three failures | Seed 1289 and [a removal's inventories](../bugs/closed/epochs-void-inventories.md) were bugs. One test had [an input that is now refused](../changed-tests.md#leaving-the-grid-in-a-pool) |
| 5f39189 | Ended after the check of formatting failed | One line was formatted |
| b94678e | Passed | |
| dbb3e96 | Ended after the unit tests, of which five failed | Four seeds and the drill had found two bugs, which were fixed. One new unit test was wrong |
| b417991 | Only the system tests were run, and two failed | Both had found bugs in new fixes: a cut snapshot file was listed, and pins that a hostile leader had planted blocked new ones |
| d04ddaf | Only the unit tests were run. Seed 1230 exceeded its 60 s of CPU time | [The referee reads less](../changed-tests.md#the-referees-reading-of-journals). That seed took about 30 s until [its cause](../bugs/closed/removals-begin-again.md) was fixed |
| d52f3d0 | Passed | |
| 04b4eaf | Two system tests failed | One test was wrong, and one had found a bug that is still open ([the review](../changed-tests.md#two-tests-that-depended-on-a-race)) |
| The next commit | Ended after two minutes | The review had rejected one of its changed tests |
| c900636 | Passed | It is version 0.2.0 |
| 0af215e | clang-tidy and two system tests failed | A new route did not match the description of the API, and had a needless copy. Both were fixed |
| b5aff96 | Passed | |
| e216263 | Ended at about 90% of the system tests, with two failures | [An election had overtaken one test's forgery](../changed-tests.md#a-forgery-that-an-election-overtook). The other had found a bug in [a new fix, which was undone](../bugs/open/full-uplinks-look-like-silence.md) |
| e81640c | One system test failed | [Three sound servers were relieved in turn](../bugs/closed/sound-servers-relieved-in-turn.md) on equally slow links, so that fix was incomplete. [The cause is now fixed](../bugs/closed/own-limit-blamed-on-peers.md) |
| 2aa79aa | Ended at about 85% of the system tests, with one failure | A server whose false history had been dropped was not taken in again for 20 s. [That is fixed](../bugs/closed/piece-awaited-in-vain.md) |
| be4f8e8 | One system test failed | It [read an alert too early](../changed-tests.md#a-verdict-that-was-read-too-early) |
| 9da5080 | The simulator and two system tests failed | [A fix ended the simulator's pins, and was undone](../bugs/closed/invented-pins-and-reports.md). One staged case had too long a gap, [one test's history was not thinned yet](../changed-tests.md#a-history-that-was-not-thinned-yet), and one new test's removal was refused |
| 9f70910 | One system test failed | A sound server behind a full uplink was taken for silent, so [that bug is still open in part](../bugs/open/full-uplinks-look-like-silence.md) |
| 03e6405 | Passed, and then failed one system test on another machine | A second server at a member's address had not exited. That was a race in the system, which [is fixed](../bugs/closed/namesake-joined-before-its-check.md). The test failed again in a run of the cluster tests, and in 5 of 30 runs on crowded cores |
| ede7069 | Passed | |
| e808f7b | Ended after two minutes | Repeating one test had shown that [it depended on the order in which servers join](../changed-tests.md#an-alert-whose-names-came-in-another-order) |
| 7a213f1 | Ended at about 60% of the system tests, with one failure | A fix for a storm of epochs was incomplete. [The rest is fixed](../bugs/closed/full-server-keeps-its-slices.md) |
| 5da7b11 | Passed | It has the code of version 0.5.0 |
| 93f89d5 | Ended during the build | Two classes were both called `Survey`. One was renamed |
| 804b2e0 | Ended after four system tests had failed | Three gave an export a `--G` that contradicts its units, which is now refused. One raced with the exit of a removed server, and was [replaced](../changed-tests.md) |
| 8b58317 | Ended after two seeds and two system tests had failed | In seed 122 the referee had missed a suspension. Two cases of one test relied on a default time step that now pauses the run. Seed 10 of `spoiled-tail` met [a known issue](../bugs/closed/one-step-a-turn.md), which is **not fixed** |
| 3f26a60 | Passed | |

## The reviewers' scripts that no longer stage their case

All 103 scripts were last run at 7a213f1. None showed its bug, 97 were sound, and six could not stage their case.

- Two attacks are now refused at their first move: a commit far ahead, and a request to etcd without a voter's key.
- The script about abandoned uploads no longer sees them pile up, probably because each upload now deletes the earlier ones. A copy that counts new files passes, and nobody has reviewed it.
- Three scripts empty or restart a majority, after which the pool now waits for `trust-disks`. [Copies that give that command](../changed-tests.md) showed no bug at an earlier commit.

## Two drills ran out of CPU time on a slow host

At 7d456b0, both seeds of `simulator_drill_in_groups` were killed at the limit on a seed's CPU time, each after 232 s. No check failed in them, and the other 132 tests passed.
Both had passed half an hour earlier, at 3d496ce, which differs in a dozen lines of code. The machine's host was taking 23% of its cores away when we looked, so we put this down to the machine, and ran the tests once more with the same limit.
These drills have too little margin, and should be made cheaper.

**That guess was wrong:** both were killed again, and the host then seemed quiet. They lie at the limit whenever every core is busy, probably since two virtual cores share a real one. Their profile is flat.
So clang-tidy now runs beside the system tests, which leave cores idle, and no longer beside the simulator. The limit, the seeds and the drills are unchanged.

## The first fixes after release 0.6

At 235495be, five tests failed, and clang-tidy could not read one file. Two situations of the simulator showed that a new list of gone guests grew without bound, so that list went. One situation and one system test had demanded a bug, and [were replaced](../changed-tests.md). A planted bug no longer fitted the source.
We ended the run at b7f74f93 once clang-tidy had failed on another file, for the same reason: version 14 cannot read the views and subranges of this standard library.
At 11d08f5, two checks failed, and both were right. Two new headers each defined a `Body`, which the linker may merge. And the same request for many potentials got other last digits each time, since the order in which servers answered chose the batches.
The parts are now put in order first (`test_the_same_request_gets_the_same_potentials`).
At fe0df35, the test of a recheck failed, and we ended the run before it printed why. The test's folder showed a true verdict: the first wrong step was 111. The faulty server had been killed as step 120 committed,
so the test had most probably rounded 119 down to 110, and found no wrong step up to there. It now lets that server work for ten more steps.
dab5b56 passed. In a trial of the next fixes, at 327f55f, the simulated day did not link, one test still demanded a mended bug, and seed 53 failed with `--files` and with `--small-caps`.
That seed's referee wanted a snapshot of a step that a run had committed after its deletion. a91e860a and ffd2b082 mend those two tests.
At af502107, three listed seeds of the simulator failed, since other fixes had given them new histories. One showed that [deleting a side run could end the epoch](../bugs/closed/deleted-side-run-ended-the-epoch.md). One ran out of CPU time in the simulator's own allocator. In the third, a backlog of snapshots was written too slowly.
We ended the run at bb8ac098 once that third seed, 31 of `--small-caps`, had failed again. The leader still rested for 2 s whenever a snapshot's replay took over 2 s, and that rest is now gone too.
The fix gives the seed another history with a smaller backlog, so its passing does not show that the old backlog of 56 snapshots would now be written within the simulator's 150 s.
At 8102a176, the test of a leader's short absence failed. 87ae378f had the same code, and passed one run and failed the next. [That fix had been incomplete](../bugs/closed/new-leader-makes-third-copies.md).
531d7c48 passed. In a trial before it, seed 31 of `--small-caps` had failed once more, and that history showed [the true cause](../bugs/closed/overdue-snapshots-never-caught-up.md).
In a trial of the later fixes, seed 286 showed [a fault of the new routing](../bugs/closed/second-forwarder-kept-changing-its-route.md). Six seeds of `--file-faults` aborted there, before the referee had learnt to read a rotted order.
At 43b167d3, one pool of `test_no_room_to_recompute.py` did not reach step 91 in 240 s. **The cause was not found.** We undid the two changes to the planning of room since the last pass, [one as a suspect](../bugs/closed/old-size-of-a-resting-disk.md) and [one for another fault](../bugs/closed/resume-skips-the-check-of-room.md). We ended the next two runs during their builds, for mistakes in a merge.

## Release 0.8

At 942c03a7, seed 1505 showed a leader's crash, and seed 1559 a false alarm of the referee of copies. The test of a replacement did not wait for it, since both runs have one name. Two more tests [were starved by their neighbours](../decisions/a-gate-of-ten-minutes.md).
At da3557df, the table of known answers lacked physics version 12, and two tests were starved. We ended its simulations unfinished.
At 826282f6, one test rightly found that an invitation could read the count of runs.
The pool that had not reached step 91 at 43b167d3 had probably met [an endless wait for room](../bugs/open/run-can-wait-for-room-for-ever.md), which can therefore still fail that test.

df3b5508 passed one run and failed the next, and a later commit failed too. The harness had three faults.

- A test probed a port and freed it, and another process took it before the server started. That is shown for `test_http_is_encrypted_off_loopback`. It is the likely reason why a fourth server never joined in `test_signatures_name_their_server.py`, whose log was lost. Tests now hold their ports, and a failure prints the ends of the servers' logs.
- Each pool drew one of 65,024 blocks of loopback addresses. Several hundred pools that each meet a dozen others should collide in about one run of ten, though we have not seen it. A block is now locked.
- The test of a token over its share twice met a closed connection. **We wrongly guessed that the server cuts new connections to make room.** The test ran 1,000 Python threads. With four copies on four cores, the bystander stood still for 5.7 s between connecting and sending, and once took 42 s for an answer, while the server closes a silent connection after 10 s. With one thread for each flood, the same four copies took 18 to 20 s in place of over 85, and no request of the bystander took over 0.05 s.

At 4a0c89bb, only `simulator_hang_8_s_into_a_large_run` failed. [A witness that worked ahead](../bugs/open/gaps-pass-their-bound.md) had prolonged the wait. f915cca5 passed.
We ended the run at 307e7068 unfinished. It had [takes and leases](../decisions/takes-and-leases-held-back.md), and five unit tests and two system tests had failed. One of those two was an expected failure that no longer showed.

## The sanitizers

At 87ae378f, a pool of four servers ran under every kind of client through seven faults, once with the thread sanitizer (708 s) and once with the address sanitizer (439 s). Neither made a report.
The unit tests of 19 modules also passed with the thread sanitizer. We ended those of `gravity`, unfinished, after 31 minutes on a crowded machine. The unit tests were not run with the address sanitizer.

## The work on release 0.9

The full tests of 651ca1ac failed in five places. Four were not chance, and showed where one change had met another.

| Test | Cause | Mend |
|---|---|---|
| `planted_bugs_fit_the_source` | The review of lost steps had changed two lines that planted bugs edit | The bugs edit the new lines |
| `test_the_python_package_does_not_fall_back_on_a_server_that_has_left` | A method had gained an argument | It has a default |
| Two cases of `test_groups.py` | Physics version 13 gave their scenes other bits, and `groups` was then 5.1% and 7% heavier than the reference | See the entries on systems |
| `test_a_long_day_has_a_second_run_and_a_series_and_reports_what_servers_hold` | A race in the benchmark: its recorder asked for the default run, which was still the second one | The recorder names its run |

We ended the run at 0499b004 unfinished, after eleven minutes without a failure. A review had called seven of its changes to tests looser, so it could not land.

The full tests of 75f50505 failed in two seeds of the simulator, and nowhere else. Seed 42 of `--small-caps` found [a real bug](../bugs/closed/idle-leader-forgot-an-absence.md). In seed 1894, the storm had destroyed the journals of a majority, by [a gap in the referee](../changed-tests.md#the-simulator-destroyed-the-journals-of-a-majority).

The full tests of 1f3f832d failed in one new test, which [could not always stage its case](../changed-tests.md#a-test-of-leftover-parts-could-not-always-stage-its-case). Its cause matters for speed too: after a restart on a crowded machine, two of six servers can hold all slices of the first step.
