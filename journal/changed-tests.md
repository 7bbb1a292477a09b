# Tests that were changed

A test that is changed to accept more can hide a bug. So such a change should be a commit of its own, and someone who did not write it
must review it. This entry lists those changes since the first release. Independent reviews made all the verdicts.

## From the first release to 488c0e0

| Commit | What the test came to accept | Verdict |
|---|---|---|
| 051bf62 | After a removal, the simulator's referee excused the loss of recent steps and of late pins | **Not justified.** Undone by 7fb9725 |
| 5b3564c | Once disks had filled, the referee checked less for the rest of the seed | **Not justified.** Since b8a8861 it does so only while they are tight |
| ab843a4 | The test of 503 against 404 on a server with an old view was deleted | **Not justified.** It is back, in `service_test.cpp` |
| 35b18cf | The cap on servers that are left out rose from a fifth to a third, and lost its test | **Not justified.** Tested again since dcdc86b |
| 80f097e | `latest` may lag by more than 15 s when a disk is short of room | **The promise was relaxed to fit the design.** Undone by 37e8a3f |
| ab843a4, 53b26cf | Narrow queries on 300 servers may leave 64 peers, not 32 | Justified. The count now includes the standing links, and no new link may be opened |
| 10d9c92 | The order of `latest` is not checked once the damage is beyond the promises | Justified |
| 333e7a2, 0f87624, 1fd702d | One more step before notes are checked, more CPU time for large seeds, and 41 bytes a particle for 40 | Justified |

## From 488c0e0 to d55966e

The review read every change in these 106 commits that altered or deleted a line of a test, a referee or a checker. Those that are not listed
are as strict as before, or stricter.

| Commit | What the test came to accept | Verdict |
|---|---|---|
| 69db9eb | With no room for readers, `latest` must not move at all. Before, it lagged by about two minutes at most | **Not justified, and open.** The promise was relaxed again, in a commit whose message does not say so. The guides now state it. Since 37e8a3f visitors cannot cause it, but disks too small for eight served steps still can |
| 66e178c | The planted bug `barrier-without-a-majority` left the list because no seed caught it | **Not justified.** ac88fdf put it back, with a staged situation that catches it |
| be0e10c | The simulated attacker no longer forged records, as the pool did not recover from that | **Not justified.** Undone by b177d7a |
| 4981c3f | The demo may print a line about its orbit | Justified, but any number of such lines passed. The test now requires exactly one |
| 69db9eb | On tight disks the recent steps last one second longer | Justified. A pin needs that time to arrive |
| adc38cf | A replaced run may stay until its replacement has computed a step | Justified. That is the promise, and 61e095d makes the referee demand it |
| 70d379a | Nothing checks the value that etcd stores | Justified. The product no longer reads it. The checks of fencing and of the majority remain |
| c649f15 | In the query tests, a lagging server has the commit in its log | Justified. A majority logs a commit before it is shown. A lagging server that lacks it is left to the simulator |
| cc026b2 | The referee passes over the replays that the leader begins | Justified. The restored steps are compared with the reference, and each replay must end. A needless replay would pass |
| fbe5e79 | Two tests that expected a lost kept step to stay lost were deleted | Justified. `test_lost_steps.py` checks the alert, its end, and the restored bits |
| 6ad7570 | With full disks, a replay may still run after a `pause` | Justified. No operator can pause a replay, and every listed run must now be paused |
| 1d4eb63 | A submission may be refused for lack of disk space | Justified. The disks must really have been filled, and the run must be accepted later |
| e19e3c5 | After a removal, a pin that is not confirmed may have one copy | Justified. Its client has been promised nothing yet, and the step must stay whole. The excuse is wider than its reason, as it also covers the removal of a running server |
| 0e11c6e | Deleted slices are no copies, so damage to the other copies now excuses a loss | Justified. Every count of copies becomes stricter by the same rule |
| c976f5a | A replacement that is meant to fail may be `blocked` instead, with an alert | Justified. Its first step is an upload, whose holders may be away. The harness does not check that they are |
| d55966e | The history of a branch that has not begun promises no step | Justified. Only the `Driftwell-Step` header makes that promise, and a history has none |

## From d55966e to 1e4cd90

The review read these 86 commits in the same way. Nothing had to be restored. 37e8a3f, 5731956 and 63e04de should have changed their tests in commits of their own.

| Commit | What the test came to accept | Verdict |
|---|---|---|
| d97315a | A copy may be sent again if either forwarder of its route has changed, and not only the last | Justified. The reason for the excuse holds for both forwarders. A copy that is sent twice on one route still fails |
| 298a6fd | Nothing more. The upgrade tests use a pool certificate that has only a name | Justified. The first release made such certificates, and no assertion changed |
| edad431 | Equal sums may have different encodings | Justified. Every word and every moment is still compared exactly, and sums have no other content |
| 37e8a3f | A served step is indexed on its owner alone. With no room at all, `latest` is watched for 40 s instead of 120 s | Justified. With room for one step, the lag must now be within 15 s, which is stricter. The case of no room stays open, as under 69db9eb |
| 5731956 | A scan whose owner is very late may take 1.5 s instead of 1 s | Justified as a test of the backup's wait, which grew by the same half second. **The longer wait has a price:** a small query with a paused or throttled owner now takes over a second. The two waits were not compared under the same load |
| 63e04de | A lightly used researcher's token gets the ordinary priority | Justified. That is the documented change. A heavily used token must get the lowest, and now an operator's must too |
| 904357f, cc6565a | The benchmark's pages poll less often, and aim after their picture | Justified, as the real page changed with them. Figures of the busy day from before and after are not of the same load |

The review itself changed one test. `test_a_fast_run_never_waits_for_small_disks` refused any mention of a disk in a server's state, and failed three times on a
crowded machine because a disk was found slow. The test is about full disks, so it now accepts that one sentence. A disk that is both slow and full is reported as full.

## With physics version 6

[The entry on the velocity grid](bugs/closed/gravity-rounded-away.md) has the background.

| Test | What it came to accept | Reason |
|---|---|---|
| `GridChoice.LetsAColdSystemFallToTheBottomOfItsPotential` | A velocity of 1,000 km/s may take 52 bits, not 36 | The finer unit is the fix. The old limit still holds for version 5, and the new one keeps velocities exact in a snapshot |
| `Leapfrog.RoundsAnAccelerationOfAnySizeFinely` | It uses a velocity grid that suits each acceleration | It relied on `--forces` leaving out the grid, which was the bug. Its tolerances are the same, and a new test compares the reported kick with the applied one |
| `test_awkward_input[outliers]` | The reported force on an outlier may be off by half a unit of the velocity grid, which must be under 2^-45 of the median kick | It passed only because `--forces` hid that rounding. All other limits are the same. The outliers' potentials are still checked in full, and so are their unrounded forces, in `Accuracy.HoldsAcrossTheWholeGrid` |
| `test_a_particle_that_would_leave_the_grid_stops_the_run` | Its input runs under version 5, and under version 6 with a larger G | With G = 1 every kick of that input was rounded away beside its fast particle, so version 6 refuses it. The assertions are the same |

An independent review found the changes to the two unit tests and to the test of leaving the grid justified. It found that `test_awkward_input[outliers]`
**is weaker than it was, and that its old assertion was right.** That assertion passed only because `--forces` hid the rounding, and the promise is really broken
for this input. So the old assertion is back, unchanged but for allowing a refusal, in a test that was expected to fail until
[the bug was fixed](bugs/closed/far-outliers-get-no-kick.md). The weaker test stays, as it checks everything but that rounding.

Version 6 now refuses the workload `outliers` as a new input, and `test_far_outliers_are_refused_in_a_new_input_and_go_on_in_a_run` requires that.
So the workload names version 5, which accepts it. No assertion or limit changed. `test_awkward_input[outliers]` still checks the forces of version 6, which
it reaches through an export. Its three steps forward and back, `test_a_step_applies_the_true_kick[outliers]`, `test_export_and_restart[outliers]` and the test of
the warning now run under version 5.
An independent review found this justified, as version 6 refuses the input and no assertion or limit changed. It does narrow what is tested: with such outliers, version 6 is now checked only for its forces and for one step,
and no longer for going back or for a restart, although a run whose particles escape can reach that state. Version 6 is still checked for both with the other workloads.

## A server that failed an audit

`test_at_most_a_fifth_of_the_pool_is_barred_and_one_command_lifts_every_bar_and_alert` required 200 more steps while a server that had failed an audit was neither barred nor
pardoned. That was [the bug](bugs/closed/known-wrong-forces-go-on.md). It now requires that the run waits until the pardon, and the 200 steps after it.
## The memory that a particle takes

[The figure rose from 200 to 260 bytes](bugs/closed/run-exceeds-memory.md), and a server keeps some memory for itself. Three tests give their servers room for a certain number of particles, and their inputs follow the new figure.
No limit on a result has changed.

- `Balancer.RespectsLimitsOnMemoryAndDisk` still gives one server room for 500,000 particles.
- `test_collapse.py` still gives each server room for 70,000, and the message that it expects names the new amount.
- The simulator's tight pools have 130 bytes a particle on each server, in place of 80. Any two servers must have room for the run, and 130 is the least that gives them that.

An independent review found all three justified. The first two keep the same room in particles and the same assertions. In the simulator, a server now has room
for half of the run and not for two fifths. That is less tight, but with less, two servers would wait, as they now must.

## Old disks in any labs

| Change | What the test came to accept | Reason |
|---|---|---|
| The simulator's servers no longer have the spare servers as seeds, until they have seen them enrolled | Nothing more | A membership that lacks a seed now waits. Real servers know only their invitation's seeds and the members that they have seen |
| The simulated operator gives `trust-disks` after the storm, if a seed has never joined | A pool that restarts while it is being set up may wait for the operator | That is the new rule. Every other wait must still end by itself |
| No disk is damaged while a `trust-disks` is under way. Whole machines are restored only while a seed is sound | Nothing more. Both faults are new | The operator's word must be true, and nobody can tell if all seeds are old |
| `restored-membership` and `trusted-empty-disk` waive the referee's check that nothing goes back | In these two new situations, commits that no present server knows may be lost | Each has checks of its own for what must hold afterwards. Digests are still checked |
| The planted bugs `no-majority-rule`, `no-catch-up-rule` and `pins-ignored` edit other lines | Nothing more | The lines that they edited are gone |

An independent review found the changes in this table justified. The referee now holds the promises to old disks in any labs, which is stricter. The operator's help after a storm is limited to a wait
that names a seed, with every member present. `trust-disks` during a storm, on half of the seeds, could hide a needless wait, which the other half would show.

Two of the simulator's new situations were staged wrongly, and failed when other fixes changed their histories. In `forced-removal`, a step with three substeps took over 3 s, so the 64 steps
that the check after the situation may have to recompute could not fit in its 150 s. The situation's jobs now take 60 ms instead of 150 ms, and a recomputation still lasts far longer than a removal.
`repeated-removal` could choose a server that stored nothing, whose removal was not slow. It now chooses a holder of the newest step. No check has changed.
`RetentionPolicyTest.PinsGetOnlyTheRoomThatKeptStepsWillNotNeed` expects exactly 7 pins instead of 8, since the plan now counts the checkpoint that a long run will get.
`FullDisksCostKeptStepsOnlyIfTheRunWantsToGoOn` and `KeptStepsDoNotGiveWayToPins` now say how much room is missing, which is a new input of the policy. They expect the same as before.
An independent review found all three justified. The count of pins is still exact, and follows from the new sum. The other two keep their assertions, and without the new input no step would be dropped, so one would fail and the other prove nothing.

## With the fixes for hostile members and wrong clocks

| Test | What changed | Why |
|---|---|---|
| `test_what_is_written_to_etcd_is_not_believed` | It writes with another voter's key, and not with an invitation alone | Only voters reach etcd now. It still requires that the write arrives and is not believed, and `test_etcd_ports.py` requires that an invitation is refused |
| `test_commits_far_ahead_cost_no_kept_step_and_a_branch_goes_on` | The far step must not be shown, where it had to be | Servers refuse it now. The other assertions are unchanged |
| The simulator's operator | It deletes a replaced run if it has set that run's state since the replacement | Such an order now withdraws the replacement. Any other replaced run must still go by itself |

An independent review found all three justified. The first two now demand that an attack is refused, or stage it with the access that it still needs.
The third follows a documented change of behaviour, and the operator deletes a run only if its state was really set by a later order.

## Snapshots that are written again

`test_a_spoiled_snapshot_is_written_again_or_named` requires that a spoiled snapshot is named after a revocation. The pool now mends such a snapshot, perhaps before that.
So the test puts folders in the place of one file's receipt, which keeps the snapshot spoiled. No assertion changed.
An independent review found this justified. The snapshot is spoiled in the same way as before, and it must still be named and unlisted. `test_snapshot_losses.py` covers the mending.

## Hangs, removals and audits

`test_a_server_with_a_hung_thread_is_left_out_until_the_thread_wakes` stopped a thread at any instruction. Once the server's loop then stood still too, presumably on a lock that the thread held. The pool left the silent server out at once, as it should, but the
test waited for a reason that only a running loop can give. The thread is now stopped while it waits for a job, and hangs at the next. No assertion has changed.
An independent review found this justified. The thread still hangs with a job pending, and the server must still be named with the same reason. A hang that silences the whole server is the case of a pause, which the campaigns cover.

An independent review read the other changes in this area.

- `test_at_most_a_fifth_of_the_pool_is_barred_...`: justified. The old test required steps while a server known to be faulty could work. The 200 steps are still required, now after the pardon, and the alerts must be gone after them.
- `forced-removal`, `repeated-removal`, `hangs-again` and `ALongRestorationCannotHoldBackAClientsReplay` are new, and were resized before any release. No check changed. `hangs-again` now has hangs of 15 to 25 s, which are still
  longer than any limit that the rule should reach there, and each must end in the server being left out within 15 s. Nobody had seen the resized situations fail without their fixes.
  A second review found `forced-removal` and `repeated-removal` justified: each catches the planted bug that undoes its fix, at its first seed.

## Steps that are lost

Two tests in `test_kept_steps.py` empty the disks of a slice's two holders, and expect the step to be lost. Once that slice had no particles, so the step was rightly pinned and the test failed.
They now choose two servers without which some particles are missing. No assertion changed.
An independent review found this justified. A step is whole if its slices add up to the commit, which an empty slice does not affect. The tests' own reader of disks
now shows that particles are missing, so the step is lost in every run, and the product has no say in that choice.

## Expired invitations and revoked servers

`test_servers_that_have_just_started_accept_no_enrolment_with_an_expired_invitation` was expected to fail, and is now an ordinary test. It now gives `trust-disks` before it revokes.
All honest servers have restarted while the hostile member is absent, and they no longer count its append as having caught up, so they wait for the operator. The assertion is the same.
An independent review found this justified: the wait is the documented one after an outage with a member absent.

`test_revoke_names_a_server_that_was_given_a_false_history` required that `revoke` names the server, and that emptying its disk cures it. `revoke` now mends the server itself. The new test requires that the server is named, that it then
shows the true digest in three routes and reads the step, also after a restart, and that no alert is left. An independent review found it stricter than the old one.

## Leaving the grid in a pool

`test_leaving_the_grid_stops_the_run_at_its_last_commit` has one particle at 5e14 beside kicks of 1e-4. No 64-bit grid holds both, so version 6 refuses the input, as it must.
Like its twin for `evolve`, the test now runs the same input under version 5, and under the newest version with a larger G. No assertion changed.
An independent review found this justified. The old input still runs, with the same assertions, under the version that accepts it, and the newest version is tested as well.

## A slow link

The known issue's test required half of the healthy pace with one link of 10 Mbit/s. It passed once the bug was fixed, at 10 and at 20 Mbit/s, but no ordinary test may assert on speed.
`test_a_server_with_a_slow_link_gets_no_slices` takes its place. It stages the same run and link, and requires that the server is named and has no slices, and that the run goes on.
An independent review found that **it no longer checks the pace,** only that the slow server is spared. The campaign with seed 212, which the bug had failed, passes unchanged.

## With the owed steps

| Test | What changed | Why |
|---|---|---|
| `test_a_step_that_a_status_shows_stays_on_small_disks` | It asks again after a 503, and now also checks the step's digest and that the run goes on | How long the replay takes depends on the machine's load. A 410 still fails it |
| `test_a_step_that_an_answer_names_stays_for_a_token_that_has_used_its_room` | A step must be answered for 30 s after it was last named, and not for ever. The test ends after its 60 s | A request may now wait 20 s for a replay, so on a busy machine the client can leave another step alone for longer than the promise lasts |
| `ReplayListTest.OwedStepsComeBackOneAfterAnotherWhereThereIsNoRoomForMore` | Two replays may compute at once, of four steps that are asked for | A short replay is meant to pass a long one. With turns of a second, a step that waits recedes until its replay is long |
| `Latest.TakesNoRoomThatTheRunNeeds` | It is deleted, with the field `spare_served_steps` that it and three assertions of `RetentionPolicyTest` used | It required the standstill that 69db9eb brought. `LatestKeepsItsPaceWithRoomForTwoSteps` requires that `latest` moves on within its room |
| `DiskPlannerTest.OneDiskThatTheRunFillsEndsTheWindowOfRecentSteps` | One tight disk must not end the recent steps, and three must | It required [a bug](bugs/closed/one-disk-ends-the-recent-steps.md) |

An independent review found the last two justified, since each required a bug. **The first is weaker than it was while it was expected to fail,** as it now waits out a 503. What it no longer
requires, an answer within the 30 s, is still a known issue, with a test of its own.

## Memory while a server leaves

The test of [that bug](bugs/closed/memory-while-a-server-leaves.md) has become a part of `test_memory_after_a_departure.py`, with the same limit of 5,000 particles a server. Its run now has `--balance fixed`.
The adaptive balancer fills a fast server nearly to its limit, and the count then drifts up to 3% beyond it, from the first step on and with no departure. That is within the estimate of memory, and is not what the test is about.
An independent review found this justified: the limit and the departure are the same, and the test now also requires that the run waits.

## Slow links, starting pools and a second founding

An independent review found these three justified.

| Test | What changed | Why |
|---|---|---|
| The fixture of `HealthMonitorTest` | Its servers report that they have caught up | Stalls from before that are no longer held against a lab. A new test covers that case |
| `test_slow_link.py`, which is expected to fail | The link has 20 Mbit/s in place of 10 | The case with 10 is fixed, and is now an ordinary test |
| The reviewers' script for [a second founding](bugs/closed/note-of-another-founding.md) | It gives the second pool `trust-disks`, and lets the true pool wait for its absent member | Otherwise the case cannot be staged under the rule about old disks. It now also requires that the true pool goes on after the cure, and it still fails on 951aeee |

## Two scripts that empty a majority of the disks

The reviewers' scripts for [a recomputation that held the pool](bugs/closed/recomputation-holds-the-pool.md) and for
[Python's wait for a restored step](bugs/closed/python-gave-up-on-a-restored-step.md) each bring two of three servers back on empty disks.
Such a pool [now waits for its operator](bugs/closed/empty-majority-goes-back.md), so both scripts give `trust-disks` after that fault.

An independent review compared them with the originals, without running them, and found this justified. No fault, workload, limit or assertion changed, and the first
script's 20 s still count from `pause`. It made two remarks:

- The originals also showed that such a pool goes on by itself. That is no longer true, and is a cost in availability of the new rule.
- The second script now waits for the new message, so it cannot run on 951aeee. Only its original shows the bug there.
## The referee's reading of journals

Seed 1230 passed, but took more than its 60 s of CPU time, mostly to replay every journal at each step. The limit is the same. The referee now stops at a majority, and does not replay an undamaged journal
whose last record has the commit and no configuration. The seed's history is unchanged, and `journal-not-synced` and `uncommitted-step-shown` are still caught.
An independent review found this as strict: a server counts only if its durable journal is undamaged and holds the commit, and a majority is still required.

## Two tests that depended on a race

Each failed once, at 04b4eaf. An independent review read both.

`test_a_server_that_flips_bits_is_caught_and_named` required that the last step in doubt is wrong. In that run it was right, because the server was caught before any step of its own was committed.
The test now also accepts that, but only if all steps up to 20 beyond it are right. The server must still be caught, named and barred. The review found this justified, and noted that a run can now pass without any harm having been staged.

`test_a_hung_server_that_was_restored_elsewhere_exits_when_it_wakes` woke the old process after 1.9 s, while the leader's link to it still counted as live. The restored process exited in its place.
The review rejected a replacement that accepted either exit, since this is [a real bug](bugs/closed/wrong-namesake-exits.md). So the old test, with its timing and assertions, is now among the known issues.
The ordinary test of that name covers only a hang of 13 s.

## Room for the replay of an owed step

`submit` now [counts half a step more](bugs/open/owed-step-never-comes-back.md). So the three cases of `AdmissionTest` have room for one more copy. Each still checks both sides of its limit.
`test_a_track_through_several_owed_steps_is_answered_or_refused` allowed a 429. `test_a_track_and_a_force_check_go_through_owed_steps` replaces it, and requires the answer.

An independent review found the change to `AdmissionTest` justified: half a step is one copy, and every limit moved by exactly that. The new test of tracks was stricter about the answer, but had an easier workload:
a third of the particles, fewer steps and a paused run. So the review added `test_a_track_through_several_owed_steps_is_answered_while_the_run_advances`, which has the old workload and requires the answer.
It also compared the five tests that left `tests/known_issues` with their successors, which have the same workloads and assertions.

## Room for `latest` beside a replay

`submit` now counts two steps for the replay of an owed step, and `latest` leaves it room. So `LatestKeepsItsPaceWithRoomForTwoSteps` has disks of 10 steps in place of 8, which `submit` would refuse, and
`LatestKeepsItsPaceOnDisksWithRoomForElevenSteps` has 14 in place of 13. The run in `ARunThatPinsWouldStallIsRefusedAndThePinsRunOut` is 11 times the first in place of 14, or it would not fit even without the pins. Their assertions are the same.
The limit for a long run in `AdmissionTest` rose by three copies, from 11.5 to 14.5, and is checked from both sides.

An independent review read these changes and found that they follow from the new rule. **The two tests of `latest` are weaker than in 0.2.0,** since they have more room. On disks of 8 or 13 steps nothing requires that pace
any more, although a pool can still come to have so little room by losing a server. A new test requires that readers do not stall the run there.

## False commits that leave no gap

`test_harm_ends_with_a_revocation.py` at first required `revoke` to end these by itself. That mend [could set back a true run](bugs/open/far-commit-hides-kept-steps.md), and was withdrawn. The test now gives the command that `revoke`
prints, its cases about a paused run use a gap, and the case about a replacement checks only the old run. The former demand is in `tests/known_issues/test_false_commits_without_a_gap.py`.

An independent review read the change and found it justified by the withdrawal, but **the tests are weaker,** and the known issue covers only a part of what went. No test now requires that a paused run gets its pins
back after false commits without a gap, or that a replacement loses an invented first step. The test of 0.2.0 had a gap, and its case still needs no further command.

## A spoiled snapshot that the pool mended too soon

One case of `test_a_spoiled_snapshot_is_written_again_or_named` must keep the pool from writing the snapshot again, so that `revoke` has something to name. It put folders in the place of receipts. The pool wrote the snapshot
all the same, and the test passed only if `revoke` came first. The folders now take the place of the second file. The assertions are unchanged, and also hold after a wait of 15 s.

An independent review read the change, without repeating that wait, and found it as strict. The attack is the same, and the other cases still require that the pool mends the snapshot.

## Releases without a number

Three new tests required that a release without a number leaves a renewed pin alone. That rule [broke a promise and was undone](bugs/closed/release-held-up-by-the-network.md). The test with the proxy is again the
known issue that it was in 0.2.0. The unit test of the pool's memory of pins and the test with a second run went with that memory. The test of numbered releases no longer sends one without a number, and a new
test requires that such a release ends a renewed pin.

An independent review read the change and found it justified. **It gives up a demand,** but none that 0.2.0 met, and numbered releases are tested as before. The case with a second run has no test among the known issues.

## Kept steps while servers are away

The two cases of `KeptStepsAndAbsentServersTest` changed with [the second form of their fix](bugs/closed/absent-servers-cost-kept-steps.md). Kept steps must now be thinned sooner, and the case of the large disks requires that
none goes for 80 s, in place of 120 s. An independent review found this change, and that **this half is weaker.** It matches the new rule of 90 s, and 0.2.0 had neither test.

The same review compared the tests of 0.2.0 with their present form, and found no other that accepts more. Five of the former known issues, about owed steps, forces, a namesake and a hung thread, kept their workloads and assertions.
Those about a hostile leader were written anew, with more attacks. The changes in this and the last four sections, but for the spoiled snapshot, were committed together with the code, and not on their own.

## A forgery that an election overtook

`test_a_leader_that_forges_what_is_signed` failed once at e216263, since one of five servers had logged no refusal. The other four had refused within 17 ms, and an honest leader's call reached the fifth 20 ms after the first refusal.
A server that follows a later epoch rightly ignores the forgery, so the test had not staged its case there. The attacker now takes the lead again until every server has refused. All assertions are unchanged.
An independent review read the change and the logs, without running it, and found it justified. It is slightly weaker, since a server that misses one forgery now passes by refusing a later one, but every server must
still refuse, and the pool must still come out whole.

## A flood of long requests for the status

`test_a_token_over_its_share_is_refused_on_every_route_and_others_are_served` padded its requests for the status with an unknown parameter, which [is now refused](bugs/closed/requests-that-were-misread.md).
The same padding is now the value of `current`, as it already was of `from` for the history. The test accepts nothing more.
## Two false alarms of the simulator

Five of the seeds 40001 to 50000 failed at 1b384b7 through faults of the simulator itself.

In seeds 44451, 45265, 49308 and 49659, the referee complained that a slice was sent twice "with no fault to blame". In each, the process at one end of the first copy had ended before the copy was done, mostly since the
operator had drained it. The referee now counts anew in that case, and ignores an answer to a process that has ended. A copy between processes that both live on is judged as before.

In seed 40116, the pool dropped an unfinished upload for lack of room. The simulated operator then announced it anew, sent only the remaining slices, and was rightly told that the step was lost. The real `submit` says that it is
renewing an upload, and is refused. The simulated operator now does the same, and starts again.

An independent review found both changes justified. The referee also passes over an answer whose call it has not seen, but it still watches as much: 668 pieces of copies in the seeds 1 to 100, against 525 at 1b384b7.
A second copy to a living process, after a whole first one from a living process, still fails. The review did not build the deliberate bug `copies-fetched-again`. The simulated operator sets the same field as `submit` does, and no check of it changed.

## A run whose replacement was withdrawn

The simulator's referee allowed no thinning at all of a shared step once a run *might* have been replaced. But an operator who resumes the old run withdraws the replacement, and the run then lives on within its room
like any other. Seed 30840 failed for that at d7826af. While the pool lists such a run as visible and running, it now gets the checks of a living run: a step goes only with an alert, only for lack of room, and evenly.
In every other state no shared step may go, as before. The case led to [a real bug](bugs/closed/stopped-run-thinned.md) nearby.

An independent review read the change and found it justified, since P64 lets a running run be thinned. It accepts more in that one state, and adds the checks of the alert and of even gaps there. It takes that state from the pool's own configuration.

## Room for a replay beside the shortest logs

`RetentionPolicyTest.ReadersGetNoRoomThatTheRunNeedsToAdvance` required that no owed step is recomputed beside a run on disks with room for seven steps. That refusal was [the bug](bugs/open/owed-step-never-comes-back.md#after-the-loss-of-a-server).
The test now requires the replay there, and the same refusal on disks with room for five. A new test requires that the replay gives way to a run that goes on waiting.

An independent review read the change and found it justified, since the old assertion demanded a breach of P34. It remarked that the test guards P72 less than before: on disks with room for seven steps, a reader can now make the run wait
for up to about 5 s at a time. That is a cost of the fix, and the bug's entry records it.

## False commits without a gap

`test_false_commits_within_the_runs_limits_end_with_the_revocation` expected `revoke` to print a command for false commits that leave no gap. `revoke` now recomputes those steps and mends the run itself, so the test requires that it prints none.
A third case, with `--check-for 0s`, keeps the old expectation. An independent review read the change and found the test stricter than before, since all three cases end with the same comparison with `evolve`.
The test in `tests/known_issues` now has that flag too. Its old form is an ordinary test in `test_mended_runs.py`, which also checks the digest.

## A verdict that was read too early

`test_a_server_that_flips_bits_is_caught_and_named` failed once at be4f8e8. It took the first alert that named the faulty server, and found no range of steps in it. That was the alert about the open dispute, which the verdict
replaced 3 ms later. A status has its servers' states from the leader and its alerts from the answering server's committed view, so it can show the bar first. Both statements were true.
The test now waits until the alert about the dispute has gone, which it did not require before. All of its assertions are unchanged.

An independent review read this change and found it justified, with the same limits and one more requirement.

## A history that was not thinned yet

`test_every_digest_outlasts_the_history_and_the_disks` needs a step whose commit has been thinned out. At 9da5080 it found none, since a commit stays while its step is held, and a fast pool makes all 6,500 steps within the 45 s for which
it holds them. Before [pages of the history became longer](bugs/README.md), the test then took the first step after the page for a thinned one, and passed without testing its case. The run now halts 600 steps before its end until its
earliest steps have gone. The number of steps and all assertions are unchanged.
An independent review read the change and found it justified. On its advice the test now also requires that the step was truly thinned out.

## Two more reviews

An independent review found the new padding in the flood of the status as strict as the old. Another found `test_saturated_uplinks.py` stricter since it left the known issues, and remarked that it has never required a commit.
## A removal while recent steps crowd the disks

`test_a_shown_step_comes_back_beside_a_large_run_after_a_server_is_lost` failed once, because `remove` refused for lack of room for a copy of step 0. Its run is 97% of the largest that five disks accept, and four were left.
The log shows one of them over 85% a tenth of a second before the end, and its folder is about half full afterwards, so its recent steps expired just then. A disk over 75% gets no copies, and `remove` then refuses, [as documented](../docs/internals/storage.md#servers-that-leave).
The test, which is about an owed step, assumed that there is room at every moment. The other disks' shares at that moment were not logged, and about 100 further removals did not meet the case.

The test now gives the command again after that one refusal, and requires that the server is still a member each time. The removal must still succeed without `--force`, and any other failure fails the test. The workload and the other assertions are unchanged.
With files that crowded the disks for a few seconds, five of six trials got the same refusal, and all six removals succeeded once there was room. `remove` does not itself wait for such room.

An independent review read the change, without running it, and found it justified but weaker. P70 and the guide allow this refusal, and what the test asserts about the owed step is unchanged. But the test no longer requires that the first `remove` succeeds,
and the cause of its one failure was inferred, not shown. The review also remarked that this refusal has exit status 2, as bad input has, though the same command succeeds seconds later. By its own check, P89 counts that as a breach.

This change has been undone. [`remove` now waits for such room](bugs/closed/removal-refused-for-a-moment.md), and the test allows no refusal again.

## Full uplinks are a known issue again

`test_saturated_uplinks.py` had left the known issues with the send window, and then failed at 9f70910. The test is right, and the fix is incomplete. The test is unchanged, and is expected to fail again, as it was in version 0.3.0.
So it no longer guards the part that was fixed. This move has had no independent review.

## A wrong replay tries the other side before it fails

`ReplayListTest.AStepWithAnotherDigestIsNotRestored` now has a kept step on the other side, and waits for both tries, since [a wrong replay begins again from there](bugs/closed/replay-past-a-spoiled-step.md). Its assertions are unchanged.
The simulator's researchers now have tokens, which no referee looks at.

An independent review read these changes and found them justified. It found that test a little weaker, since it waits 40 s in place of 20 s, and no longer has the case in which the other side is far off. The change is in the commit of its fix, and not in one of its own.
The review also noted that the proxy's test of 93 s has become unit tests, so that no test runs its true patience from end to end.

## A forced removal beside a full disk

For a short time, `test_a_forced_removal_ends_although_no_second_machine_has_room` also went on at step 1,000 if no disk had filled, so that it could pass without its case. An independent review found that.
The test now fills the disk with a file and requires the alert. In that form it found that the removal could still hang, which was then fixed.

## Tests that changed with physics version 9

`errors_of` in `src/gravity/accuracy_test.cpp` now gives an error of 0 to a force that is exactly right, also if it is zero. Before, 0/0 failed the test as not finite. The new test of tiny clumps has tracers that lie on their one source.
Any other result for a true zero still fails. Two older tests took the newest version to have the bits or the messages of version 8, and now name that version. An independent review approved these changes, and asked for this entry.
The known answer of version 9 changed once more before its release, with [the fix for pulls that cancel inside the softening](bugs/closed/pulls-that-cancel-inside-the-softening.md).

## An alert whose names came in another order

`test_a_server_that_leaves_beside_full_disks_neither_stops_the_run_nor_costs_a_kept_step` waited for an alert with the words "a, b, c are nearly full". The alert names servers in the order in which they joined, and nothing promises another.
In two of nine trials c had joined before b, so the test would have timed out before it began its case. It now waits until the alert names exactly those three, in any order. So does one expected failure. Nothing else is changed.
An independent review found the new form as strict. It also found the expected failure about forces below the rounding as strict as before. That now has unequal masses, and its old case has moved unchanged to `tests/cli`, where it must pass.

## Inputs that now need a flag

An independent review read these changes, and tried [other inputs](trials/trials-of-inputs-and-satellites.md).

- 9f2bd9a9 gives `--accept-zero-rows` to inputs that end in resting or massless particles. Their assertions about forces are unchanged, and the one refusal must still name its own cause. It is justified.
- In 0545cfcd, three cases that change G or one unit now give `--unit-velocity`. Two of them no longer show that this unit is derived, but that derivation was the bug, and new tests require the refusal of such commands. It is justified.
- 88d465b2 wrote three rows in place of one, in all three tables. **That was justified only for masses,** where one body and its tracers are an ordinary input. It let 4eb28a35 accept massive particles of which only
  one or two had a velocity. The cases of one row are back for velocities and coordinates, and such a file is refused again.
- bbb1cb35 moves the old table aside in place of deleting it, so that the new one really ends in zeros. The other case stays among the known issues. It is justified.
- fe64f6f3 selects a thin stream by its IDs in place of `sample`. The old assertion demanded the bug, the new one is as strict, and another test covers `sample`. It is justified.

## Tests beside the models' new defaults

The same review read these, and found them justified.

- 6740bd02 lets five checks for "no alert" pass over the mark of a coarse time step. They accept that one alert more, and no other.
- a963e563 compares the physics versions at one `--dt`, since an older version now brings an older default. It requires the same equalities.
- The hardest steps of a collapse, one branch, the first models' bits and the simulator's runs now name their time step or the old defaults. Their assertions are unchanged.

## Deleting etcd, departures, the consensus, doubt and status codes

An independent review read the changes to existing tests, referees and checkers in this work, from eb82e7a to 0bc204ff. It made two of them strict again.

| Change | Verdict |
|---|---|
| The planted bug `handover-holds-for-ever` was deleted (0c279150) | **Not justified, and restored.** The line that it removes is still in the source, and is needed when a leader's drain becomes a removal. The new situation `removal-of-a-draining-leader` passes seeds 1 to 10, and catches the bug with seed 1 |
| The referee lets a thinned step be missing when it is listed as kept again (0cba4c4f) | **Too wide, and narrowed.** Only a revocation may list such a step again, but the excuse needed none. It now applies only once a revocation has been ordered |
| The limit for progress grows with the steps that are recomputed (897f5692) | Justified. 76 steps of 2 s cannot fit into 150 s. The limit grows only by work that was done, for no more steps than the run has, so a stall or a loop still fails |
| `--disk` fell from 300 to 220 MB in one test, and from 200 to 150 MB in another (982ae5df) | Justified. Without etcd's 80 MB, the store has the same room as before in both, and the bound on the whole folder is tighter |
| The tests, faults, attacks and drills of etcd were deleted (982ae5df) | Justified. They concerned nothing else. The `voters` faults strike whole servers in their place, and two have the old bound on gaps |
| Checks of `follows_whole_orders` and forgeries of `allowed_ms` went (afb7c955) | Justified. Both fields are gone, and 0.5.0 no longer read the second. The other edits follow the new list of those who wait for a replay |
| The expected failures with seeds 97432, 89650 and 83685 were deleted | Justified, since every seed now plays out differently. Staged situations replace the first two. The third has only unit tests |
| The expected failure about a release that a proxy holds up was deleted (ec81bd39) | Justified, but its successor asks less: the step is answered, and the pin does end. The old test contradicted the one that requires the same requests to end a pin. P60 states the limit |
| Three more expected failures became tests that must pass, and a passing lack of room expects a 503 (ec81bd39) | As strict or stricter. Six of the new system tests were run on 0.5.0, and each failed at its assertion. The 413 is still tested |
| Four assertions of no alert ignore the mark of a coarse step | Justified. They leave out that one sentence, which has tests of its own |
| A removed server may stop in place of refusing a revoked token (06eb0732) | Justified. It must exit with 0, a 200 still fails, and the wait is now asserted too |
| An uploaded export gets the G of its own units (d74025f8) | It accepts nothing more |
| The referee counts a suspension that the leader missed (1aab448b) | Justified by reading; the seed's trace was not examined. The old rule already started again at each change of run, and this adds only changes that really happened |

## Departures under faults, and reading from the log

| Commit | What the test came to accept | Verdict |
|---|---|---|
| f304e10 | `tests/faults/departures.py` accepts that a departure is refused | Justified. It does so only if the leavers and the failed server are more than half of the pool, and the refusal names the majority |
| edbe821 | The test of a backup's wait before a rebuild became one for wide queries and one for small ones | Justified, since that wait is gone. A small query must now end within 0.3 s, where 1.5 s were allowed. It should have been a commit of its own |
| e8975df | The test of damaged logs no longer demands 150 refusals in 200 | Justified. It now demands a refusal whenever a payload is damaged, and the right particles otherwise |

## Hedging, sorted steps in memory, and runs side by side

| Commit | What the test came to accept | Verdict |
|---|---|---|
| 340ce414 | A file with junk in the high words of its totals is read | Justified for other codes' files, since the low words still check the counts. Driftwell's own files still have those words read, and that refusal lost its only test |
| f9b78474 | The unknown quantity in a cut is `colour`, and no longer `energy` | As strict. `energy` is now a quantity |
| a54150f7, 88efdef9 | The tests of `openapi.json` give the new queries their parameters, and the campaigns ask three more questions | Stricter. Each new answer is compared with a direct sum, and between two servers. The older questions of that client come a little less often. `energy` may be 1% off, which is ten times the guide's 99th percentile, but `test_energy_and_the_sky.py` holds it to the guide's figures |
| 56266d22 | Two files of a snapshot may have one name, and the tests destroy every copy of a file | Justified. The two must have the same bytes, and the snapshot must still be written again. `test_absent_servers.py` tests the copies |
| 453a8208 | Readers' steps are bounded by what the run can spare, and not by the visitors' room | Justified, though looser: `latest` may now exceed that room, as the guide says. The new bound is worked out in the test, where the old one came from the code under test |
| 2e2f18a0 | The owner no longer writes a base for each visited step, and the test of published steps runs with no memory | Justified. That is the design. The old assertions remain for a step that must leave the memory, and new ones say when nothing is written. It should have been a commit of its own |
| f3ad498f | Clients' replays get a tenth of the pool for a third, and lost steps a half for two thirds | Justified by the new design, whose guide gives those shares. The unit tests' "the run never pauses" is almost true by the construction of their pool. The real checks are the situations `side-by-side` and `many-steps-restored`, and `test_share_while_steps_are_restored.py` |
| f3ad498f | The situation `fault-in-a-short-turn` and the forgery of an endless turn went | Justified. There are no turns. `side-by-side-in-a-storm` and a forged replay with the whole pool replace them |
| aaed99f2 | Every third run of the campaigns has a share | Stricter, since it must finish without a pause of the main run. Old seeds of `operations.py` now play out differently |
| 5bbd733c | `epochs-during-a-removal` lets steps become unchecked while no epoch has opened | Justified. The situation is about new epochs, and the steps must be checked again. It excuses every such event in that epoch, though the reason given explains only one |
| d0a05121, 4bf3d3d0 | The expected failures with seeds 68947 and 73703 were deleted | Justified. Staged situations that must pass replace them |
| 5c0efe5b, a1e66e5f, 4bf3d3d0 | Expected failures about a thin shell, invitations and long gaps became tests that must pass | As strict or stricter. The part of posing as a host that is still open has a new expected failure |
| 5c0efe5b | The known answer of physics version 10 changed | Justified, since that version is not released. Those of versions 4 to 9 are unchanged |
| 46144777 | The balancer's model draws its noise in another order, and does up to three quarters of the loading of a slice in idle time | Justified, since loans are now read a step ahead or are hot. It makes the old tests slightly easier, but none of their limits changed |
| f3ad498f | The simulator slows or hangs only the first of the side queues | Justified. Otherwise most such faults would strike an idle queue |
| fc18d5c4 | The test of the mark for pulls that cancel runs physics version 9 | Justified. Version 10 gets those forces right, which a new case requires. The expected failure moved to a shell that is too large for the direct sum |
| 4c6de166 | Three servers forget their forecast in the test of the extra round, and not one | Justified. A server that lacks it now gets it from a peer, which two new tests require |
| 02659086 | The planted bug `slices-dropped-under-a-replay` was deleted | **Only half justified.** Its situation cannot occur, but the guard that it removed is still in `StorageManager::review_holds`. Its author says that it is needed when a revocation suspends a hidden active run, and no planted bug covers that |
| 1e0db446 | The last expected failure about long gaps became a test that must pass | As strict, with the same seeds |
| 718f9e61 | The model of the visitors' room writes no periodic bases | Justified. The product no longer does so beside kept steps, and the test's limits are unchanged |
| 35dfeff1 | Seed 1205 passes, since the referee of the disks now sees a configuration that a server showed before it had caught up | Justified by reading, and stricter. The referee had judged by an outdated configuration. It still checks each one that it checked before |
| 172f9cf3 | `ended-before-given-up-steps` waits for the run's last step, where it had waited for 15 s | Justified, and stricter about the result. The run must end exactly at its limit, where any step that it had reached would do. It has longer to get there, but 15 s were never promised |
| 7b1610e4 | As an epoch opens, the balancer may lend 0.2% of the particles, where a test that was itself new had allowed none | Justified. A straggler must be relieved at once, which another test requires. Cuts and copies must still be zero. It should have been a commit of its own |
| f499a92b, 2960a181 | The simulator strikes helpers more often, and one staged check outlives its stage | They accept nothing more |

## Cache files, slots, guests and submitters

The reviewer wrote none of these, except the last two. The verdicts are from reading unless they say otherwise.

| Commit | What the test came to accept | Verdict |
|---|---|---|
| db494d30 | The checker of disks applies the holes' stored recoils | As strict. It takes them from the record, as it does the kicks, and the result must still have the bits of `evolve` |
| 0609f963 | The check of copies (P70) raises errors of its own copying, and fails by an assertion if a signal ends the export | As strict or stricter. Whatever failed before still fails, and only a file that vanishes is passed over. [Its journal entry is supported](trials/checking-guests-series-and-submitters.md#the-record-of-seed-8218) |
| 60868123, 92f41438 | A request that names no run may get a 404 when only submitters' runs are left | Justified, since those are never the default. The 404 still fails beside any run of the operator's, and an answer about a submitter's run now fails too |
| e1234da6 | A permanent member that leaves gets 20 steps, within 120 s, where it had 18 s | Justified, though looser. Two minutes are promised (P22), and guests keep their 18 s |
| 37d3de92 | `recomputing-on-tight-disks` spares a server whose crash would leave no whole step | Justified, since the pool must then wait (P18). Four still crash, and the test now fails if two losses would leave no step |
| cab945cd | A simulated server that is leaving stops after 2.5 s without a leader | Looser. It copies what the real server does, so the test no longer shows that each dismissal arrives. It should have been a commit of its own |
| e43f39fe | Each wave of guests stays for one or two steps with one check of the disks, where it had three of each | Looser, to save time in a test that was itself new. The number of guests is unchanged |
| a2a0c3fc | The labs' accounts do not count as growth of the configuration | Justified. Their number now has a bound of its own |
| 7a6802ea | The simulated network tells a sender whether its packets have arrived | Justified as a model of TCP. It learns of a loss at once, which a kernel does not, so only real processes test that delay. It should have been a commit of its own |
| 4a66ec16 | The tests of `--sorted-steps` and of indexing ahead went | Justified, since both are gone. With them went a bound of 0.4 s for a backup whose threads for replays are stuck. The change to `disks.py` is only a name |
| fbe27052, 2b62ecec | The tests of readers' room count held steps, and no longer ask the forecast | **Mostly justified.** The new bound is worked out in the test, and the model of a day allows half as many replays. But three assertions on `has_room_to_recompute` went although the function stays, and a thinned step may stay four steps longer, with no reason given. They should have been commits of their own |
| cd383bf1 | Memory must fall to half of its peak after a side run, and no longer to half of its level after a change of run | **Looser.** A peak is higher, and the old case lost its test. It should have been added to the old one |
| 9d445eee | The test of stripped satellites has two more seeds | No seed went, and each survivor has the same bound. Four survivors are now needed of eight, and not of six |
| 08e03af0 | The test of `openapi.json` skips the parameters of a series | Justified, since they depend on its query. `test_series.py` tries an unknown one |
| ef50fe70 | The list is full at 4,000 runs. A new test kills the second server in place of the first | As strict. The test asks its questions of the first |
| 07ea20be | The page's state may lie above its buttons | Justified. An overlap still fails |
| a690683a, 2079fed2, 7a5b02d6, a237ced6 | Both forms of recoil, submitters and series join the tests | Stricter. Old seeds now play out differently |
| 7d9d2fed, 007b587d, 9a0cb0dc, 8b735686, 87e55781, c0d057e2, 2aa502d3, dba77de9, 1797261b, e992653d | Tests and planted bugs follow new names and signatures, or get new options | They accept nothing more |
| 2de3adac | The known digest of a large run of physics version 10 changed | Justified, since that version is not released. That of version 9 is unchanged |
| 88bcfde2 | A simulated submitter asks for an audit share of at most 0.1 | It accepts nothing more. The pool now refuses a larger one |
| 106d41a7 | The clients of `guests.py` ask only servers that have been started | As strict, says the author of `guests.py`. Servers that are down are still asked |
| 33685eb1 | A step need not have expired (P62) until 200 s after a client first got its row of a series | Justified, says the author of the replays, since a series' replay pins its step |

## The last changes before release 0.6

The reviewer wrote none of these. The verdicts are from reading unless they say otherwise.

| Commit | What the test came to accept | Verdict |
|---|---|---|
| ef50fe70 | `AFullListTakesOnlyAReplacement` fills most of its list with copies, and expects "4001 runs" in its last refusal | As strict. The 4,000th run is still submitted and the next refused, one replacement is taken and a second is not. The message gives the true count, which includes the run that awaits its replacement |
| 96ba00d8 | `test_forked_workers_get_their_own_answers` forks from a thread of its own | **Looser, and since mended.** Each thread has its own connection, so the children inherited none. With the old bug planted, the test failed in three of six runs before, and in none of six after. The forking thread now asks a question first. Then four of six runs failed and one hung |
| 01e91ce1 | A test reads 5 bytes of a cache file, and not 100 | Justified, since reads are padded. The refusal of another file's contents is asserted as before |
| e93ce926 | Hostile leaders forge the runs' slots, and the list of holds may be empty | As strict or stricter. Clearing the list alone would no longer attack anything. The bound on lasting holds fell by the three that are now computed |
| e93ce926 | Hostile leaders forge the runs' slots, and the list of holds may be empty | As strict or stricter. Clearing the list alone would no longer attack anything. The bound on lasting holds fell by the three that are now computed. The review was of a draft, in which one forged hold still set a field that is gone |
| 3da92a8b | Unit tests stage kept steps through slots, and two planted bugs follow | No assertion changed. `thinning-drops-the-oldest` now drops a whole range, which is easier to catch |
| e6985d9d | The known digest of a large run of physics version 10 changed | Justified, since that version is not released. That of version 9 is unchanged |
| 07c2d7c9 | The simulator checks that an appended configuration is whole | Stricter |
| e62b44d4 | The simulated day charges less for loading a slice in a run's first 48 steps. A gap of 5.2 s had failed its bound of 5 s | Justified, though looser. A log at step 2 cannot hold 48 changes, and the bound and the seed are unchanged. But the new cost is an estimate. Three real pools with 500,000 particles a server met the bound after such a hang |
| eed5d155 | `grace_test.cpp` expects shorter waits for a server without slices | As strict. The values are still exact |

The reviewer's own changes were read by someone else. 403eece6 plants a bug whole again, c2cd8d3e makes a test able to fail again, and 048dda55 adds checks of catalogues. None accepts more.
| 92c47b8a | The expected failure about kept steps asks for over 100,000 | Stricter. Its old form must now pass |
| 7386639e | A lent centre must shorten the step by a fifth, where a test that was itself new had asked for under 1.9 s after over 2.4 s | Slightly looser. The ratio is the same, but the times have no bound of their own |
| be33caa4 | A simulated day's longest gap no longer counts the time before the first commit | Justified, since the promise is about gaps between commits. But nothing bounds that start now, and it should have been a commit of its own |
| 57d8a1a2 | The balancer's model charges less for two stretches with a short gap | Justified as a model. It makes the old tests slightly easier, and none of their limits changed |
| 6fbd66ff | The tests of a late server's hurry went | Justified, since it is gone |
| b4b5ca3a, 9c563a54, 116ab5d0, e98912f5 | Tests follow the product, and the harness strikes helpers | They accept nothing more |
| 97362ef4, 0c8289e7 | Two campaigns share their set-up, and a test names its seeds | As strict. No fault, client or check changed |

## The fixes of the bugs of release 0.6

The reviewer (a model) wrote none of these. The verdicts are from reading.

| Commit | What the test came to accept | Verdict |
|---|---|---|
| 73692131 | The test of a late release pins a step of a run with two copies, and not three | As strict. With one of three servers paused, only the bug could confirm a pin of three copies. No assertion changed |
| 60aa295a | The steps that a revocation keeps again include four checkpoints | As strict. The list is still compared exactly |
| 2891d97b | The doubt of a run from a model begins at step 0, and not 1 | Stricter |
| feb3416f | The referee of copies forgets a copy once its receiver has seen the step's last hold end | Justified, though looser. A server rightly deletes that copy, and a revocation may hold the step again. Any other second copy still fails |
| cc4ab812 | The pool turns a fifth upload away, where that used to end the first | As strict. The submission that lacks its upload is refused as before |
| 966436b4, 30a9f94c | The simulated servers have no folder for snapshots, and a unit test of the handover calls another function | They accept nothing more, but should have been commits of their own |
| 6dd7a112 | The simulator's invitations state a number of servers | It accepts nothing more, but the simulator thus never meets the new limit on a lab's votes |
| 0380c89c | A server with an empty disk passes `trust-disks` on, where the situation `trusted-empty-disk` had demanded that it fail | As strict. It must still confirm nothing by itself, and whoever confirms must do so only once the pool has gone on. The old demand was the bug |
| 28a21414 | The pool remembers only the labs of guests that have gone | Both tests were new. Revoking such a guest must now fail without `--lab` |
| 989a3309 | Four new tests of due snapshots stage their case with hung writes, and no longer skip | Stricter |
| cad5617a | New tests of faulty servers each fail on 0.6 for their own bug | They accept nothing that the released tests refused |
| 6cd37b8b | Weak fields in physics version 11 may cost 0.8 of version 9's walks, where version 10 must stay under 0.6 | As strict for version 10, whose bits are now checked by themselves. The limit for version 11 is the recorded cost of its accuracy |
| 9465d9b3 | The unknown version of a model is 5, and not 4 | As strict, since 4 now exists |

Another reviewer (a model) read these two.

| Commit | What the test came to accept | Verdict |
|---|---|---|
| 2a69e85a | Each expected failure names its assertion | Stricter. But `test_many_lost_steps` still takes any failure of its campaign for the known bug |
| 17b0935c | The planted bug `journal-not-synced` follows its code | A little easier to catch, since it also dropped the last sync of a rewrite. 24f2e184 follows the reviewer's advice and keeps that sync. It was checked to fit the source, but not run |

### Later changes

An independent reviewer (a model), who wrote none of these, read them and ran none.

| Commit | What the test came to accept | Verdict |
|---|---|---|
| 3aa478f6 | An order for slices that share an ID may be accepted, where the expected failure had demanded a refusal | As strict about P1. The new tests use the same slices and others, and demand that the run fails for that reason with no commit, also after a `resume` |
| f9655396 | Three tests invite a lab with `--servers 3` | As strict. That lab still has its majority, and no fault or assertion changed |
| 0ccecc2a | In a pool of three labs, one lab's second server waits for another's | As strict. The old assertion was the bug, and the pool must still grow. It should have been a commit of its own |
| f7586859, 0ccecc2a | Three expected failures became ordinary tests | Stricter. The `leave` under a slow clock may no longer fail |
| 7d62d730 | The balancer's model is dearer again, and the test of fast thinning has its numbers from before fbe27052 | As strict or stricter. The rest of the commit adds tests |
| f0f3c8f1 | A record of `side_by_side.py` needs no evidence about replacements and plain pins | Justified, though looser. That campaign makes neither, and any breach in its record still counts. It was not declared, and should have been a commit of its own |
| f0f3c8f1 | The bound on gaps leaves out those around which a status shows a replay | Stricter. Such campaigns had no gap checked at all. The commit's other rules are new or tighter |
| 2d712d71 | A unit test draws its delays in one order in every build | No assertion changed, but the sanitizer's build loses a history in which no helper's walk was used. Its author reports that today's code passes with that order too |
| e3038c73 | After the last fault, resting clients are roused | As strict. The load during faults, the seed and the limit are the same |
| 39412f10 | The hostile leader passes on true commits before its false ones | Stricter, since no gap gives the forgery away |
| 960001f8, f2f5199e | The simulator has its older checks again, and a day's gaps count from the first plan | Stricter |
| 17ebecee | The thread sanitizer ignores races at the top of three of our functions that read a shared exception | **Looser there,** since a real race in them would be hidden too. It was not declared, and 247bc1b6 undid it. Races through protobuf and oneTBB are no longer ignored, which is stricter |
| dac5e4a1 | `evolve` prints one line of advice for yt, where the test had demanded silence | As strict. Any warning about the time step still fails it |
| e913215e, 21703191 | Five expected failures became ordinary tests, and that of a cutout centres its halo | As strict. The halo that is not centred must now be refused |
| c87de284 | A submitter has 3 MB and its snapshots count for 1.9, in place of 1 and 0.6 | As strict. The ratio, the work and both refusals stay |
| c8fd295d | Two disks in tests of repair are sized in whole blocks | As strict, with the same ratios and assertions. It should have been a commit of its own |
| a02e0996 | A faulty server works for 20 steps before a recheck, and not 10 | As strict. Rounding down could choose a step before its first, which was the test's own mistake. That this caused the failure is likely, but not proven |
| ec86077b, b64479c2, 94dcfd4a | New tests of many long runs and of a paused series were mended in draft | They accept nothing that a released test refused. The first compares every digest, and no promise bounds the wait that grew. Its drafts were not seen |
| 5d115a67 | Three tests of full disks have a third large server, and a run that fills the disks has 134,000 particles, not 170,000 | Justified, with no assertion changed. The pool now refuses the larger run, and keeps fewer steps beside two large disks, which the changelog lists as costs. Two of the tests remove the third server before their fault |
| def8f54d | A new file overwrote `test_small_disks.py`, and so deleted three released tests | **Not as strict,** and not declared. 310b9d40 restores them |
| def8f54d | A staged situation replaces the expected failure of seed 4100692 | Justified, since any change gives a seed another history |
| bc39c4a9 | The test of `latest` on small disks uses the largest run that is accepted | Stricter. It used to pass if its run was refused |

The same reviewer read dc822cad, which rewords the manual, the help and five promises. P73 became stronger. P58, P96, P97 and P128 now name features that release 0.6 already documented, so no user loses by them.
Two of its sentences in the manual **were weaker:** one no longer called a paused run's series `blocked` (P272), and one let a submitter's token change things, which only its key can. 91c8594a undid both, and mended the code for the first.

The reviewer itself wrote 8cf76734, by which the test of `openapi.json` signs its request for one newly described route. Another author (a model) read it: no assertion changed, and one more route is checked.

Another independent reviewer (a model) read four later changes.

- a91e860a expects a mark on a branch from an unconfirmed step 0. It is stricter: the old test demanded the bug, against P422.
- ffd2b082 demands no snapshot of a step that a run commits after its deletion. It accepts more, but is as strict about what is promised: seed 53 confirmed the deletion at step 12, and committed step 15 two seconds later. P80 does not state that exception.
- 610bb0b2 splits the same 60 seeds of each option into three tests.
- 247bc1b6 is stricter. It replaces three suppressions of races by an annotation, though those of two destructors remain.

### Changes up to 8102a176

An independent reviewer (a model), who wrote none of these, read be07a53f and the changes to existing tests from a8da98fd to 8102a176, and ran none.

| Commit | What the test came to accept | Verdict |
|---|---|---|
| be07a53f | The simulator has files and small caps as options, and takes a broken stream for a 503 | Stricter. It adds referees, and seeds without those options draw the same faults. Streams had not been read at all |
| 02d51a1f | A copy of a series is a file whose rows are whole and still hold, and not one of the largest size | Stricter. Two equal files that were partial or void used to pass |
| ecf1df75 | A snapshot may be missing if the pool skipped it | Justified by P80 and P369, though looser. The simulator must have filled disks at some time, the alert must say that there was no room, and the pool must list that very step |
| 41dabc9c | A storm counts a newcomer without a journal toward its limit on damage | Justified, though it withholds some faults. The rule that every majority keeps a whole journal is the same. But the referee takes the server's word for the damage, and should also demand a power cut |
| ada69610 | Tests of HTTPS name their hosts, or first give a command that certifies them | As strict. They had relied on the bug against P161, and a revoked lab must still be refused for its revocation alone |
| eb58f1c6 | `latest` of a waiting run gets a 503, and not a 404 | Stricter. The old test demanded a breach of P36 |
| 30f99c22 | Two expected failures show what is left of their bugs | As strict. Their old cases are ordinary tests in 719f43a3 |
| b92d52a3, c418b67d | The forces of a run with substeps must be checked, where the tests had demanded a refusal. The expected failure has a large run | Stricter about P105 and P313. But P425 still promises an alert for every such run, and that alert is not tested for one that is too large to check |
| 41b9ec31 | A submitter has 2 MB and its snapshots count for 1.1, in place of 3 and 1.9 | As strict. The work and both refusals stay, and an unchanged test compares the count with the real files. It should have been a commit of its own |
| b0c158d9 | A sampled group's selection is judged at the time 0.36, and not 0.16 | **Not as strict.** No promise demands that the groups have lost a tenth by the earlier time, but the selection's 3% should still be checked there too |
| eadb601c | A new test of outlines allows twice the error, and 12.8 and 42.7 near slices in place of 5 and 12 | **Looser,** though it still demands the accuracy of P51, and no promise limits the near slices. It also dropped the case of 16 slices, which it did not declare |
| 03689d92 | A new test pauses a snapshot's writer after 0.7 s and kills it later, where it had killed it after 1 s | **Not shown to be as strict.** The assertion is the same, but the fault and its timing changed, with no reason given and in a commit about something else. Both orders should be tested |
| b68b4a90, 4523c64b, de7227b7, 7ab30963 | Expected failures about hosts, tiny forces, certificates and absent servers' snapshots became ordinary tests | As strict or stricter. Invitations of 0.6 keep their bug, which a new expected failure shows |
| 7a9c2e26, 66782648 | The expected failure of a stopped newcomer became an ordinary test | Stricter. It has the same waits and a second case, and the pool must then grow |
| b95a1a15 | Expected failures about a merger, a patch of a disc and a diffuse satellite became ordinary tests | Stricter on the whole, with the same models and seeds. A group's mass is now taken from its selection, and the disc has `--accuracy 0.01` |
| 19e6cc0e | Mistakes in connecting are tried with 0.2 s of patience | As strict. The messages are the same, and P106 demands the wait |
| 70a934ba | A unit test compares only the potentials of chosen particles | Justified, since the function now promises only those. They must still be exactly those of a whole pass |
| bf061671, d7ed4c97 | The simulator charges CPU time for side jobs in three new situations | As strict. The first commit did so for all seeds, and the second undid that |
| 829ae834, 33b8185a | The simulator's allocator reuses the blocks of threads that have ended | As strict. The seeds and their limit on CPU time are the same |

The other commits in that range add cases or rules, adapt fixtures or wrap lines. No line of `tests/promises.md` or `tests/further-promises.md` became weaker.

A developer then restored the dropped cases of 03689d92, b0c158d9 and eadb601c, and reworded P425. A later reviewer (a model) read c2b55a62 and found all three cases back, which is **stricter.** Its P425 had lost an alert, which 06292848 restored.
The looser limits of eadb601c stay, the alert for a run that is too large to check has no test, and the objection to 41dabc9c is open.

### Changes after 87ae378f

An independent reviewer (a model), who wrote none of these, read the changes to existing tests, promises and guides, and ran nothing. It also read the commits that answered its objections.

| Commit | What changed | Verdict |
|---|---|---|
| d704a272, 35c298d4 | Runs that `submit` now refuses get their small disks after they are accepted. Unit tests follow the new reserve | The old tests were not wrong: the product changed. The first commit was **not as strict**. It shrank a fault test's run, and dropped a limit of 30 s and a case without saying so. The second restores all three. Tests of the largest accepted run get smaller runs, and some of the old sizes stay as oversized runs |
| 53155429, d3650bbe, 1d2008df | A count of events replaced a seed's 60 s of CPU time | **Not as strict,** since every thousand events got 60 s. It was undone. A flag can raise the limit for a campaign, and the listed seeds do not use it |
| 259708bd | A newcomer's missing journal counts only after a power cut, or if it never caught up | Stricter. It settles the objection to 41dabc9c |
| 7699f0b1 | Outlines must meet half the accuracy again, in 11 of 12 cases, with fewer near slices | Stricter. One case and the counts at 1e-5 stay looser than before eadb601c |
| d7d3828f, 6f97b941 | Tests of `--memory` kill a server by its resident peak, and do not limit its address space | As strict. The old limit included a gigabyte of unused heap. The peaks of departing servers are now checked too |
| 79088961, 67ab5627 | A test of full servers went back to the expected failures, unchanged. A new one has a fifth fewer particles in CI | Accepted, though the second is a lighter load. Its first size, which came within 6 MB of the limit, stays as a long test |
| d47764fc | A large answer holds up only those that do not fit beside it | Justified by P314. Those that do not fit must still wait |
| 531d7c48, 9774fb42 | The referee reads a series' rows with their order's number | As strict. A copy now needs an undamaged order too |
| 1aaf38d5 | The test of a slow link shares its set-up | As strict, with the same rate, steps and limits |
| 0d98f728 | Two expected failures show what is left of their bugs | As strict. Their old cases are ordinary tests in 82e0f94f and e6ab4e37 |
| 5fe32a05, 178228d9 | Four expected failures became ordinary tests, with their fixes | Stricter, and the old cases stay |
| c1d65319, 0794f29b, a2a17e9d | The new trial with 4,000 runs has smaller suites, compares a fixed range, and demands one leader | Stricter, with as many runs. Its first suites were too large for `--vary` |
| 06292848 | Tests of snapshots ask again for a status. P425 names its alert again | As strict. P425 had lost that alert, which de5d21a6 tests |
| d61a0c33 | The guide to models names the runs that do not pause | Accepted. Another guide said so already, the behaviour and P155 are the same, and the disagreement stays open |

Each change that accepts more was in a commit of tests alone. The other commits add cases or adapt fixtures.

**One objection stands.** `submit` refuses runs that meet the condition of P338, since it reserves eight steps and not five, and `resume --steps` can be refused, which P247 does not say.
Three of those steps are for waypoints, which make a late answer rarer but do not end it. The changelog and the guide to storage state these costs, but some users of small disks lose by them.

The rows of P338 and P247 have since got links to those conditions, as the reviewer asked.

## Release 0.8

A model that wrote none of these changes gave the verdicts, by reading the diffs. It ran only the old tests of the shared halo, the two discs and the compact satellites against the tracked systems, and pytest's collection of tests.

- The tests of `groups`, `centres` and `bound` were fitted to [tracked systems](decisions/tracked-systems.md) ("Fit the tests of systems to tracking"). The scenes and seeds are the same. **Justified in part, and one objection stands.** Naming a satellite that is no peak of density follows from the new method. But a query without `sources` is less accurate than in 0.7, and its limits were widened to fit. A limit that holds with the true IDs given is no replacement. At the first tracking code the old 5% failed in 3 of 10 scenes, by up to 9.2%, and the two discs were listed in the wrong order. Since 065061cf and 86e2978f that loss is a known issue, with expected failures at the old limits, and the discs' centres are checked again, to 0.25 in place of 0.2.
  - Where a satellite without a label overlaps its host, the old limits hold with its IDs in `sources`. Without them, the limits on masses went from 5% to 10% for compact satellites in cores, and to 7% for the thirty small ones, of which one that overlaps another is named. Two overlapping discs need their masses to 35%, in any order. The old limits of those discs and of one compact satellite are [expected failures](bugs/closed/overlapping-clumps-were-divided-roughly.md). A shared halo must again be steady to 15%, and a satellite in a disc must have its mass to 20%, in place of 160 of its own particles.
  - The three diffuse satellites and the swarm of clumps of 15 particles are tested only with `sources`. They are no longer promised without.
  - The four expected failures became ordinary tests with the same limits. The wide satellite is named, and must now have its own mass too.
  - The test of a branch's cached answers uses a model without galaxy numbers, since a galaxy's group no longer depends on `since`.
- The tests of groups, series and early spins were fitted to the fixes that followed release 0.7 ("Fit the tests of groups, series and early spins to their fixes"). **Justified in part.** The cored host, the black holes at radius 10 and the early spin became ordinary tests that are as strict or stricter, and the expected failures moved on to harder cases. But the demand that a shared halo's mass stay within 15% from step 15 to 16 was dropped without a word. 065061cf restored it.
- A branch no longer lists its parent's snapshot of the parting step, so three tests that required this were replaced ("Give the parting step to the branch in the tests of snapshots"). Two in `test_changed_schedules.py` still damage the snapshot of step 10 after the parent's deletion and require the same list back: in one the branch now begins at step 11, and in the other its period covers step 10. `snapshots_test.cpp` checks both sides of the new boundary. The expected failure `test_parents_snapshot_on_another_grid.py` became a stricter test in `test_owed_snapshots.py`. `SpentSeedsTest` went with the dated seeds, and `SpentIdsTest` covers their successor. **Justified,** since a step now has one owner. The new test also demands a 404 for the parent's file.
- Three tests that demand a quiet `evolve` now pass over its advice to users of yt, which every snapshot about the origin gets ("Fit the tests to the advice on yt and to version 5 of the models"). Any other line still fails them. Two tests name the models' newest version, now 5, and the digest of version 4 is still checked. **Justified.** Only that one line is passed over.
- Four known issues' tests are removed ("Remove the tests of what no file can tell"). Three demanded the refusal of files that equal valid ones byte for byte, which `tests/cli/test_files_with_two_meanings.py` still proves. The fourth demanded a right domain from yt's own reader, which [no file can give](decisions/open-space-in-yt.md). `tests/python/test_yt_frontend.py` demands that count and more of the package's reader. **Justified.** Reservation: without the package, yt still wraps one galaxy onto the other, and no test shows that any more. The entry point is checked only by its name, so the tested yt needs an `import`.
- The tests of hedged walks went with them ("Remove the tests of hedged walks"): `test_hedged_walks.py`, the campaign `helpers`, `walk_gauge_test.cpp`, three cases of `step_runner_test.cpp` and the simulator's wrong helpers. The tests of the walk itself stay as `outside_walk_test.cpp`, and now walk every range both during and after its owner's pass. The simulator's fault that struck a helper strikes a backup that has just taken over a hot slice, and the faults beside a straggler wait until a step has waited for it, in place of a helper's walk. **Justified** by the deleted mechanism. The walk that stays is now covered by unit tests alone. P153 and P196 only lose that mechanism.
- The simulator excuses an upload that the pool has ended for room ("Let the simulator judge uploads that end for room"). Before, any such refusal of a submission failed the seed, though P343 promises it. It is now excused once, and only if all uploads ended while disks were filled and no run had advanced beyond its steps in flight for the promised time since a leader began to wait. The operator must then succeed with a second upload. **Justified, with a reservation.** It checks the time that P343 names, which the rejected first excuse did not. It is still a little wider: the referee sees a wait begin but not end, so it also counts up to six further steps, or a standstill with another cause, as waiting.
- The tests of pools that mix 0.6 with this release became tests across the new wire version ("Test upgrades across the new wire version"). **Justified** by the new wire version. Two copies are what is promised, and with only one other holder left, the second must have been handed over. The excuse for `leave --dir` came in 42e97501, and covers only old servers without a majority.
  - `test_upgrade_from_0_6_and_0_7.py` makes all its old checks for both releases. In place of an upgraded server that rejoins at once, it demands that the server is refused, that the old majority goes on, and that no shown step is lost.
  - In `test_answers_during_an_upgrade.py` an upgraded server among old ones must give a 503, and afterwards all must answer as a pool that was never old.
  - `test_series_through_an_upgrade.py` checks the rows and files of all three keepers, where it checked one.
  - An old server can no longer be removed by an upgraded leader. `test_last_copies_of_snapshots.py` removes or drains its holder after the upgrade, and demands two copies on the servers that stay. The old test counted three, of which one lay unused on a server that was still old. This also replaces `test_leave_during_an_upgrade.py`.
  - `leave --dir` must succeed while the old servers keep their majority. After that a server of 0.7 may report that it could not hand over, as it must, and still has to exit with 0.
  - `TakesMigrantsThatAnOlderVersionHasNotSummed` went with its path.
- The test of one token taking all threads left `tests/known_issues`, and now demands what it expected to fail ("Demand that long polls keep no other token out"). It waited for exactly step 1 of a run that goes on, which it could miss, and now waits for any step. It also checks that the polls reach their limit. **Stricter.**
- `test_working_day.py` passes the new option `guests=0` to the plan, and skips its short day without root, since a local day now refuses to run outside its own network namespaces. With root, as in CI, it asserts the same. **Justified.** Without root, nothing plays a day now.
- The planted bug `cached-answer-of-another-step` moved with the code that makes the keys ("Plant the bug of cached answers in the shared key"). It still takes the step out of the key, and now also its digest. **As strict.**
- The planted bug `grandparent-forgotten` follows a renamed condition, and plants the same fault ("Fit a planted bug to the renamed condition"). **As strict.**
- `test_replacing_and_deleting_say_what_goes` now waits until the replaced run has left the list ("Wait for the replacement itself in the test of named runs"). It used to look both runs up by their common name, so its wait ended at once, and it failed when the old run still owed its snapshot of step 8, as the guide allows. Its assertions are unchanged. **Justified.** The guide on runs says that the old run stays until it has its snapshots.
- The referee of copies forgets a first copy whose hold ended while it was on its way ("Forget a copy whose hold ended on its way"). In seed 1559 at 942c03a7, a copy of checkpoint 4 was ordered at 25.98 s, its hold ended at 26.57 s, and it arrived over a slow link at 28.99 s. A revocation held the step again at 59.82 s, so repair rightly sent it again. The referee already forgot copies whose hold ends after their arrival. It now does the same once for each copy, and only if the receiver has known a hold on just that step. **Justified, with a reservation.** The reviewer did not replay the seed. The rule does not ask when the hold ended, so it also excuses one repetition of a first copy that was ordered after that. A copy of a step that is still held is judged as before.
- The test of a galaxy in external potentials also demands that it starts at their centre ("Demand that a host starts at the centre of its potentials"). Without that, its case of an encounter passed with release 0.7. **Stricter.**
- b29a90f4 moved two expected failures to the ordinary tests, those of a limited address space and of a replaced token's series, and gave the early spin a bound on its gap. **Stricter,** but it mixes them with the product's code, against the rule.
- `make test` runs its stages side by side, with most workers confined to four cores (7fa2d59e and later). **No test, seed or limit went.** The marks divide the system tests without a rest, one pattern divides the unit tests, and any stage's failure fails the whole. Reservations: four shared cores give races fewer chances, the known issues no longer run alone, and clang-tidy skips a file that it has passed with the same text, headers and flags.
- P322 lets a token save a further second for searches for systems (539ca5ae). **The promise was relaxed,** in the commit of the product's change. It is justified, since one search's debt froze the page. The lasting share is the same, a new test holds it, and the limits of `test_token_limits.py` are unchanged.
- P146, P278, P280, P284 and P285 follow the tracked systems, in the commit of the product's change. **They promise less,** which the new method justifies: a system without a label must be a peak of density in the step `since`, and in a large run needs more than 100 particles. `bench/catalogue_accuracy.py` now gives both sides the labels, so it is no longer an independent check of finding.
- P214, P290, P300, P361, P378 and P379 promise more, and the known answer of physics version 12 joins the unchanged older ones. **Stricter.**
- Tests now hold their ports and their block of loopback addresses ("Hold the tests' ports and addresses"). Nine probed a port and freed it before their server started, and every pool drew its block by chance. No assertion changed. **As strict.**
- A flood now runs on one thread, in place of one for each connection ("Run each flood on one thread"). [A thousand threads starved the test itself](trials/runs-of-the-tests.md). The paths, bodies, numbers of connections and assertions are the same. A failed request is no longer excused for having been sent late. **Stricter,** by the excuse that went. Each connection still sends its next request as soon as it has an answer. The rate of requests was not compared.
- The limits that were widened for overlapping systems without labels are those of 0.7 again ("Restore the limits for overlapping systems without labels"): 5% for compact satellites in cores and for the thirty small ones, and 20% and the right order for two discs. The two expected failures went, since those tests have the same scenes, seeds and limits. The thirty small ones must also be found with no name at all, as in 0.7 ("Demand overlapping small satellites without their names"). **Stricter.** It settles the objection above for these scenes. The diffuse satellites and the swarm still need `sources`.
- Another model, which wrote none of them, judged the entries from that on the tests' ports onward. It read the diffs since df3b5508, and ran nothing.
- Four expected failures of `test_tracked_systems.py` became ordinary tests with the same scenes, seeds and limits (f35d9241, a44b7123). The resting galaxy must now also move at under 1 km/s. **Stricter,** but they share their commits with the product's code, against the rule. So do three fixtures that follow a changed interface, two in `systems_test.cpp` and one in `scheduler_test.cpp`, whose limits are the same.
- The reference of `bench/catalogue_accuracy.py` was changed after it had shown 11 misses among 427 satellites, and that explained ten of them (7b5d02d4). It now repeats its unbinding in the finder's two frames, and takes from the catalogue whose debris a satellite has caught. **Justified, though looser.** The old reference could not count a swallowed satellite, the 5% stay, and the published figure is from fresh seeds. But it now shows only that the finder follows its own definition, and cannot see a capture that is wrong but bound.
- P319 lets a server without a leader answer about a step, if a majority says that it has missed nothing (ad1379b7). **Justified.** Answers must be as current as before, and the new situation `no-leader`, with its planted bug, demands a 503 from a server that is cut off. It shares its commit with the product's code.
- The first figures of the new test of counts were replaced before any full run of the tests had used them (d052a2e8). **Accepted,** since three fell and no released limit moved. But the pool's bytes rose from 27.67 to 35.04, and the commit does not say why.
- After `simulator_hang_8_s_into_a_large_run` had failed, a witness that only works ahead ceased to prolong the wait (0f018e53). **A true mend, though a partial one.** It changes the product by a rule with no new threshold, and leaves the test's seed, load and bound alone. But [5 of 16 seeds still miss that bound](bugs/open/gaps-pass-their-bound.md), so the one seed that is tested passes partly by chance. An earlier mend (5abd20a2) was dropped because two tests of dead links then failed, and those misses are not mended.
- The expected failure of a merged group that comes back now passes, and moved with its scene and assertions to `tests/cluster/test_merged_groups.py` ("Test that groups merge once, and record what can still come back"). The tester's scene of three spheres took its place as an expected failure. **Stricter.**
- A search of the model with one absent member during a change of members was withdrawn, since it did not end (b7a90ad7). So was a planted bug that the model cannot catch (b22bd01a). **Accepted,** since both were new, and their entries, which were [held back with the code](decisions/takes-and-leases-held-back.md), say so. But they share their commits with the product's code, and that case of the new rule is not model-checked.
- The expected failure of the three spheres now passes, and moved with its scene, seed and assertions to `tests/cluster/test_merged_groups.py` ("Demand that a nucleus leaves its host's place alone"). The commit before it reworded P280, **which promises less:** a system that is not self-bound in one step may be a group again in a later one, [as it is in other seeds](bugs/closed/merged-groups-come-back.md). It must be listed as absent meanwhile. P297 now promises an answer where it promised a 413. **The test is stricter, but P280 is looser, and that does not close the bug.** One cause was truly mended. But the second sphere still comes back in 3 of 24 seeds, where it did in 5, and the third in 4, as before. Only the finder's own rule says that they were unbound. So the bug is back among the README's known issues. P297 promises more, though no test reaches its 413 at about 30 tiles.
- `test_shares_stay_bounded_through_the_densest_moment` now runs on the cores that are kept for tests which watch the clock ("Give the test of shares in a collapse room for its eight servers"). It failed once with 108,281 particles on one server, where the limit is 100,000, while the machine's load was about 200. Shares follow the servers' measured speeds, so on crowded cores the test measured the crowd: beside other work, the largest share of four runs was 44,000 to 84,000 before that day's changes, and 56,000 to 70,000 after them. The failed run's log was not kept, so this cause is inferred. The limit, the scene and the seed are the same. **Looser, and not shown to be justified.** The test got easier conditions after one failure, which was neither reproduced nor traced, and its limit already allowed four times an even share for a busy machine. The cause is plausible, the eight runs show no regression, and no promise names this limit. Uneven speeds are now left to the balancer's unit tests, and we do not know that the one failure was no fault of the product.
- `KickCodec.PredictionsFollowTheParticlesThroughAMigration` compares codes, since `predict_kicks` went into the encoder (9d5728b6). **As strict.** The inputs and the expected predictions are the same, and since the code is lossless, equal codes of the same kicks need equal predictions. It shares its commit with the product's code, against the rule.
- `RemoteCells.ASecondCopyOfASharedBucketTakesNoCellAway` delivers a reply's outline and its details (a231b429). Other fixtures follow the new arguments of `generate`, `round_kicks`, `applied` and `finish`. **As strict.** No assertion or limit changed.
- The recorded counts were written anew six times. Work fell from 355 to 257 and the pool's bytes from 35.04 to 25.54, which is **stricter.** Its messages rose from 30.74 to 37.65, which is **looser by 22%,** in steps that passed the test's 3%. [A closer forecast](decisions/fewer-bytes-in-a-step.md) and the leaner walk took about 9%, with fewer bytes in return. [Outlines](decisions/the-last-server.md) took the rest, and 3.5% more bytes. **That part is not yet justified by a measurement,** since they were not timed by themselves on an ordinary network. The commits name the changes, but hardly the reason for each rise, and 4d0376f7 gives none.
- The known answer of physics version 12 changed with its kicks and its walk (22014577, ab872bf6, bf65783c). **Justified,** since no release has that version. The answers of versions 4 to 11 are unchanged, version 11 gained the digest of a large run, and the tests of accuracy keep their limits and gain clumps, rings and shells.
- The expected failure of the woken server became an ordinary test with the same scene and assertion, and the simulator gained `woken-after-a-deletion` (0a8bdb00). **Stricter,** but it shares its commit with the product's code.
- P322 charges "at most" 10 ms a megabyte (ed76101f). **Justified, though it promises less.** It follows the measured price that the guide on limits already stated, and no test changed. P49 and the tests of the OpenAPI document cover two more queries, which is **stricter.**
- The README's line on potentials beside heavy particles now begins at 65,536 of them, where it began at 10,000, and admits 10% where it said 3%. **Accurate,** by [the measurements](decisions/energy-and-the-sky.md#tiles). The bug stays listed.
- Two tests that no release has had were recast with the product's code. That of an accelerating frame compares the field with the change of velocity, and no longer with the second difference of the places, at the same limit (58c3cb24). **Slightly looser,** as a followed frame's velocity is no longer the derivative of its place. That of a box's wrong guess at the displacement became two (0ecff94f). **Looser:** none now checks the forces after such a guess, or asserts that a second attempt was made.
- The reference of `test_stripped_satellites_against_direct_unbinding` now repeats its unbinding until the frame no longer changes, where it stopped after two passes ("Let the reference for stripped satellites settle"). A leaner walk changed the bits of the scenes, and `bound` then lay 22% and 20% above the reference for two barely bound remnants. Programs from before and after that walk and the unbinding by subtraction give the same masses for those scenes. The reference had not settled: further passes take it from 119 to 134 particles and from 365 to 404, where `bound` has 136 and 400, and the masses then differ by 3% and 4%. The reference still takes nothing from the product, and the seeds and limits are the same. Such remnants do depend on their frame: one that is weighted by mass gives 20% less than `bound` for the first, and 9% more for the second. **Justified, and as strict.** A reference that has not settled is wrong, the new rule of stopping does not look at the product, and the change is a commit of its own. Reservations: it followed a failure, nothing asserts that 20 passes suffice, and the tests of `groups` and two benchmarks still stop after two.
- The guide on validation gives version 12 larger errors on the merger than version 11. **No promise changed,** since the limits of 1e-3 and 5e-3 stay.
- A model that wrote none of these changes judged the entries from that on the three spheres onward. It read the diffs since 426e7306, and ran nothing.
- The failure of the test of shares in a collapse was reproduced after that review. On four cores under a load of 170, the build from before the change exceeded the limit in three of four runs, with 102,000 to 126,000 particles, and it did so in the first step, before any collapse. So the measured speeds cause it. The newer build exceeded the limit in one of four. **The mark is justified in part.** These figures show that the failure is no regression and needs no collapse, and the code agrees: the first shares follow one short probe of each server's speed, and a pool of under 32 has no ceiling on a share. But the reviewer had only this account, since no log or command was committed, and no run with equal speeds isolates the cause. The test is still looser. A crowded machine can give one of eight servers over half of the particles, and no test judges that now.
- Two tests that demanded a bug's symptom were replaced ("Stop demanding a missing well and a host that its nucleus inherits"). `test_an_answer_says_how_deep_a_well_of_the_crowd_it_can_lack` wanted an error of over 0.4% and the field `missing_well`. Its scene and seed now must be within 0.4%, in `test_no_well_is_missing_however_many_particles_there_are`. `test_the_catalogue_says_why_a_system_is_absent` wanted the second sphere to be unbound in step 26, with the third as its heir. It now must be listed there, and a second seed shows a system that is absent because it is not self-bound. P297 promises more, and P280 protects a host from its nucleus in more cases. **Justified, and stricter.** Both old assertions demanded a wrong answer, the scenes and seeds stay, and 33c20be2 is a commit of its own. No release had `missing_well`. There are three reservations.
  - By the bug's entry, the second seed's third sphere crosses `min_count` twice, so it has not simply dissolved. The test looks at three steps in which it is absent, so it records what the product says, and no independent truth.
  - P280 was reworded in the commit of the product's change (5c288ec1). It gained the dense satellite, but lost the sentence that a host with a whole core keeps its place against any satellite. That sentence's test stays. Groups can still leave the list and return, in four of 24 seeds. The README no longer calls this a bug, and the changelog states it as a narrower promise.
  - P297's "any number" is tested up to about 600,000 particles with heavy ones among them. [The estimate for a hundred million in clumps](decisions/energy-and-the-sky.md#corrections) is half an hour on one server, and the guide said "minutes". It has given that estimate since 133db11f.
- P46 no longer holds across a branch that removes a `sample` (40b001c6). **Justified, though it promises less.** Smaller samples would otherwise be empty, no run of 0.7 is affected, and a new test checks both sides. **Objection:** it shares its commit with the product's code, had no entry here, and was not among the changelog's narrower promises. 133db11f added it there.
- Three referees of the simulator treat an edited branch's first step as an upload (714437f5). **As strict** for every older kind of run, whose conditions have the same values. An edited branch owes one more snapshot, and cannot be restored from its parent. Only two staged situations make such branches, and the random storms make none.
- `APickTakesExactlyTheSelectedParticlesEvenInPieces` makes half of its 100 trials without a table of IDs (4a7fe6bc), and the helper that spoils an upload takes a step, with the old one as its default (714437f5). **As strict.** The first covers the product's new path with the same assertions. Both share their commits with the product's code.
- The mends of version 12's accuracy (180b3e8c, 60e74d50) change no existing test, and the test that failed after the first was met by mending the product. **Objection:** they change the bits of large runs, and no test noticed. The known answers have at most 4,200 particles, and `test_large_runs_keep_their_bits` ends at version 11. So nothing held P114 for large runs of version 12. e51231e0 then added that digest, which **settles it.**
- The simulated day gained options for its faults, guests and particles (7e26ad50). **As strict.** The defaults have the old values, and draw the same faults.
- The campaign `takes` became `recoveries`, and `absences` was removed (73917d9d). No release had either. **Justified in part.** The eight faults keep their rounds and waits, and now strike when an epoch ends, since takes are held back. The listed seeds changed too, but the old ones had passed. **Objection:** the outage with nine restored machines and one absent server lets the pool wait, so it also tested this release, and it went. So did the waking server on the ordinary network. The commit had no entry here. c6091ccb restores both faults.
- The fixture `TablesOfIds` advances its clock between slices (3033f8aa). **As strict,** with the same assertions and one more case. It shares its commit with the product's code.
- A model that wrote none of these changes judged the entries from that on the reproduced failure onward. It read the diffs since 32c629ae, and ran nothing. The other changes to tests in that range add cases, or mend links and comments.

## An upgraded server was asked before it listened

`test_no_server_of_0_6_has_a_part_in_an_upgraded_servers_analysis` failed once, with a refused connection. It took a line about the protocol's version in the new server's log as a sign that this server was up.
The network's thread wrote that line at 39.859 s, and the server said that it listened for HTTP at 39.864 s. Nothing promises that a server answers while it starts.
The test now also waits for that second line. It still asks once, and still demands a 503.

**Justified, and as strict,** by the verdict of a model that did not write it and ran nothing. The server logs that line only after it has opened its HTTP port, so the old wait was a race in the test. The assertion is the same, and a21affa3 is a commit of its own.

## The models have a version 6

`Model`'s test of the newest version expects 6 in place of 5, and now also checks that the defaults of release 0.8 give 5. The test of senseless parameters asks for version 7 in place of 6. Both keep their assertions.

**As strict.** Both tests follow the new version with the same assertions, and the digest of version 5 is unchanged. This verdict is by a model that did not write the change, and it ran nothing.

## Tests of the network no longer depend on the kernel's timing

[The bug's entry](bugs/closed/network-tests-failed-by-chance.md) has the causes. No limit or number of ticks has changed.

- `AnUrgentPacketOvertakesALargeOne` waits for the same count of bytes that it read once.
- The tests in `bundle_test.cpp` and `connection_pool_test.cpp` get supplied round trips, windows and retransmissions, and their virtual clock waits for the kernel. The acknowledged bytes are still the kernel's.
- `AreNotOpenedOnAShortPath` passed for any round trip where BBR is the default. It now uses the rule for ordinary TCP, and the new `AreOpenedOnALongPath` shows that the round trip decides.
- Two tests of `platform` and `test_a_download_turns_to_a_copy_at_once` hold their ports.

**Justified.** The old tests mixed a virtual clock with the kernel's real one, and their limits and ticks are the same, while two new cases check a lost packet and a long path. These two files no longer exercise the kernel's own round trips and retransmissions. This verdict is by a model that did not write the change, and it ran nothing.

## Tests that follow physics version 13

[Version 13 bounds its errors](decisions/bounded-force-errors.md), in small runs too. No release has had it.

- `test_large_runs_keep_their_bits` held a digest for version 12 that the unreleased walk had made. It now holds the one that release 0.8 gives for the same command.
- `test_a_new_run_gets_the_newest_version_unless_it_asks_for_another` demanded that a new small run has the bits of version 10. It now demands those of version 13, and that version 12 has those of version 10.
- `GivesTheKnownAnswerOfEveryVersion` has another answer for version 13, in the commit of the product's change. The others are as they were.
- The recorded counts rise. The work of a step goes from 257 to 381, where release 0.8 had 357. A small pool's bytes go from 25.5 to 28.9 a particle, where release 0.8 had 25.7. That is the price of the accuracy.

**Justified.** The known answer of version 12 is again that of release 0.8, and the test of a new run's version keeps every older comparison. The recorded work rises by 48% and the bytes by 13%, which is 7% and 12% above release 0.8, but these counts record a cost that mends missed limits of accuracy, and their margin of 3% stays.
No test holds a digest of a large run of version 13 yet, so its release must add one. This verdict is by a model that did not write the change. It ran the program of release 0.8 once, which gave the new digest of version 12.

## The dying server of `test_an_answer_that_breaks_off_is_not_joined_to_the_next` also gives the current status

`query` now asks for `/v1/status?current=1` first, to settle its run. The stand-in cut off every answer but that to the bare `/v1/status`, so the command left it before its query, and rightly succeeded elsewhere.
It now answers both forms, and cuts off the query's answer as before. The assertions are unchanged.

**As strict.** The stand-in still cuts off the query's answer, and the command must still fail and leave no file. This verdict is by a model that did not write the change, and it ran nothing.

## The simulator's referee opens a series' rows with their generation

The checksums of rows now have the release beside the order, so `series_clients.cpp` found no row in any file. It now opens them with `generation_of` the state, as it did with the order.
It still demands two whole copies, of that very order.

**As strict.** The referee opens the rows with the key that the product now writes, and still demands two whole copies. This verdict is by a model that did not write the change, and it ran nothing.

## The query service's tests shared a scratch folder

`LargeAnswerTest.RoomThatAnotherAnswerHoldsIsNoFaultOfTheRequest` failed in 144 of 200 runs, eight at a time. Every fixture's scratch folder was `/tmp`, and a service that starts deletes the answers that it finds in its own.
Each process now has a folder of its own, and 200 runs passed. No assertion has changed.

**As strict.** Only the folder differs, and sharing it was a fault of the fixture. This verdict is by a model that did not write the change, and it ran nothing.

## The catalogue of snapshots, and `leave --dir`

- `SnapshotCensus.AnUncountedSnapshotOfOneRunHidesNoLossOfADeletedOnes` went with the census, which only counted snapshots. The catalogue names each one, so no other run's can hide it. `snapshot_verdict_test.cpp` requires the loss of some or all files to be reported in five states of a run.
- `test_leave_makes_the_copies_of_a_server_that_its_owner_has_stopped` now stops its server with `leave --dir --restart`. Plain `leave --dir` makes the copies itself now, which would have left `leave NAME` nothing to do.
- The tests of one copy after `leave --dir`, and of a submitter's recovered run, have moved from `known_issues` to `cluster`. They make the same assertions, which must now hold.
- With `--files`, each seed of the simulator has one more phase at its end, and a new referee of the status. The earlier phases draw the same numbers, and have the same checks.

Review: pending.

## Large runs of version 13 have other bits again

[Wide leaves](decisions/bounded-force-errors.md#wide-leaves) change runs of 200,000 particles or more, and no smaller one.

- `GivesTheKnownAnswerOfEveryVersion` has another answer for version 13, which no release has had.
- The recorded work of a step falls from 381 to 359. A small pool's bytes rise from 28.9 to 30.0 a particle, since more remote leaves are opened.

Review: pending.
**Stricter.** Two expected failures must now hold, the simulator gains a phase after all its old ones, and `--restart` keeps the scene of a stopped server whose copies have not been made. The census's one test went with its code, and the new tests demand more of a loss. This verdict is by a model that did not write the change, and it ran nothing.

## The benchmark of catalogues has a reference of its own

`bench/catalogue_accuracy.py` no longer takes captured debris from the catalogue that it judges (35271b11). It also counts foreign members, changed IDs and false groups, and the host cannot pass for a satellite.

**Stricter,** since a wrong capture can now show, and the 5% and the 100 particles stay. But the figures in [the guide](../docs/concepts/validation.md#stripped-satellites) are older than this reference, and need to be measured again. This verdict is by a model that did not write the change, and it ran nothing.

## Further changes after 1309a45c that had no entry

- P297 promises `missing_well` again, with a test (c9add3a4), and P46 lost its exception for edited branches (b01a7464). **Stricter.**
- `ANewRunNeedsAVersionThatEveryServerHas` calls `lack_of_physics` with the same cases (0ab0cb75). The fixtures of the cells' codec (ab0298b4, e5f1a30c) and of the overlay (2ee21f17) follow their interfaces. **As strict,** but they share their commits with the product's code, against the rule.
- The fixture of the step runner demands a seal on every record (f16913d4), and the tests of upgrades gain release 0.8 (8190d667). **Stricter.** Without a build of 0.8, the tests that need a build of 0.6 or 0.7 are now skipped too.
- Four tests that no release has had were recast soon after they were written. That of a branch's energies compares them by the known factor of two (8b55a065). That of the rows of release 0.6 takes the longest file (8b55a065), that of a replacement on full disks uses a run that fails (72f679f6), and that of rows which cannot be computed again uses a group that only release 0.6 has (d94f18d5). **As strict,** since each still demands the same outcome.

Two new tests are weaker than they look. The expected failure in `test_pause_that_a_clock_hides.py` accepts both outcomes, so its assertion cannot fail it. The test that a smooth galaxy is one group also accepts no group at all.

These verdicts are by a model that did not write the changes, and it ran nothing for them. It read the diffs from 1309a45c to 651ca1ac, apart from the tests of the two features that b01a7464 removed.

## The reference for the satellites of a live host had not settled

After the forces of version 13 had changed its scene, `test_satellites_of_a_live_host_keep_their_ids_on_any_split` failed: `groups` gave one satellite 123 particles, and the reference 117, where the limit is 5%. The finder would give 125 if it went on until its frame did not move at all.
That reference stopped after two frames, and its passes give 120, 117, 118, 118 and 118. It now repeats until its frame no longer changes, as that of `test_stripped_satellites_against_direct_unbinding` does. The seed, the scene and the limits are the same, and it takes nothing from the product.
The change follows a failure, and the margin is narrow, at 4.2%. The remnant has more than one frame in which its nucleus rests: see [the frame of an unbinding](decisions/frame-of-an-unbinding.md).
The case "near its end" of `test_a_satellite_keeps_its_own_particles_and_takes_no_others` failed too, with 190 against 177. Its passes give 164, 177, 176, 182 and 182, so it gets the same change, and the margin is 4.4%. Two stricter rules for the end of the finder's search changed neither result.

Review: pending

## Large runs of version 13 have a smaller core

`GivesTheKnownAnswerOfEveryVersion` has another answer for version 13, which no release has had.

Review: pending.
