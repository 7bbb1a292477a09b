# Some requests never got an owed step

**Found by.** An independent tester of [owed steps](../closed/shown-step-is-gone.md).

**How it showed.** Beside a large run, a step that a status had just shown answered 503 for as long as the run advanced. `submit --branch` refused an owed step. A track through two of them got a 429.
The force check gave 410 if the next step was owed, and 400 if its own step had been recomputed. A pin got a 410 if the step left the disks just as it was asked for.

**The cause.** The replay of an owed step kept three copies of its first step beside its newest, and `submit` counted no room for it. The other requests did not go through the code that waits for an owed step.

**The fix.** Such a replay now stores only its newest step, and begins again if that is lost. `submit` counts the room for it. `submit --branch` has the step recomputed, and then sends its order again.
A track reads its owed steps one by one, and the server remembers them for the client's next attempt. The force check and a pin wait like any other query, and forces are summed with the original run's physics, even if the replay went backward.

The first fix counted only half a step for it, and judged the room by one report of the disks. An independent tester showed that the replay and the run then both waited for room, for up to two minutes.
Now a replay begins beside an advancing run only if the plan has two steps of room for it. Beside the largest accepted run on three disks of 44 MB, steps then came back within 5 to 49 s, and the run went on.

A reader of `latest` could stall such a run too, also in 0.2.0, since `latest` always got room for two steps. It now gets only room that is there, and is otherwise the newest step.

**The tests.** `tests/cluster/test_owed_steps.py`, `RetentionPolicyTest.ReadersGetNoRoomThatTheRunNeedsToAdvance` and `ReplayListTest.TheReplayOfAnOwedStepStoresOneStepAndBeginsAgainIfThatIsLost`.

**What it cost.** A new run needs room for two steps more, so the largest that `submit` accepts is 30 to 40% smaller than in 0.2.0. A run of up to 96 steps needs half a step more. The tracks' pieces take an eighth of the memory for remembered answers.
A track whose pieces would not fit in half of that still gets a 429, which says to ask for fewer steps.

## After the loss of a server

An independent tester ran 97% of the largest accepted run on five servers, and removed one that had died. A shown step then answered 503 for over 100 s, while the run went on, as it does in 0.2.0.

**The cause.** A replay began only if the plan had two steps of room for it, and the plan counts the most that each step may take. The loss had taken that margin, though the disks could still hold the step.

**The fix.** The run and the replay take turns, so only one of them has a log at a time. A replay now also begins if one more step fits beside the real sizes of the bases and the shortest logs.
If a run then waits for room for over 5 s, the replay is ended, and the next request begins another. `/v1/steps` also no longer calls a recomputed step `pinned` unless a client has pinned it.

Two simpler rules were tried. Beginning whenever the disks were not full let the results of earlier replays pile up, until servers refused writes. Ending the replay at the first wait for room never let it finish.

**The tests.** `test_a_shown_step_comes_back_beside_a_large_run_after_a_server_is_lost`, which was seen to fail without the fix, `ReplayListTest.AnOwedStepComesBackThoughThePlanHasLostItsRoom`
and `TheReplayOfAnOwedStepGivesWayToARunThatGoesOnWaitingForRoom`.

**What it cost.** While such a replay lasts, the run often waits for room for a second, and for up to 5 s if a server has to refuse a write. On disks of 25 MB and a crowded machine, with 97% of the largest run, the first step that was asked for
came back in 10 to 14 s after one server of five, four or three was lost. A second one, asked for at once, came back in 12 s on four servers, and was still being recomputed after a minute on three and on two.

## After the loss of several servers

If two of five servers were lost, the rest held about three and a half steps of such a run. Its first step, its newest and that one's shortest log took 2.2 of them, and the metadata half of one, so no further step fitted.
The answer was then a 503, until the run was paused. A trial that ignored this got two steps back in 11 and 15 s, but overfilled the disks and all but stopped the run.

**The fix.** `submit` now demands that the least room to recompute is still there after the loss of the largest machine. If faults take more, the replay begins as soon as one step fits, and the runs wait while it works. An alert says so.
At first only the disks' reports decided whether a step fits, and the new test failed now and then. We think that long logs filled that room, which stores shorten only when two thirds of a disk are used. So the planned room now counts too.

**The tests.** `test_shown_steps_come_back_beside_an_oversized_run_after_a_third_of_the_servers_are_lost`, `ARunNeedsRoomToRecomputeAStepAfterTheLossOfAMachine` and `TheRunMakesWayForAnOwedStepOnlyIfFaultsHaveTakenTheRoomForIt`.

**What it cost.** The largest run of over 96 steps is about a quarter smaller on three equal machines, 15% on four and 10% on five. From ten on nothing changes. Beyond one lost machine, [readers can stall the run](readers-make-the-run-wait.md).

**Since then.** With [the reserve for waypoints](owed-steps-come-late.md), a step comes back beside the largest run after three of six servers are lost, which `tests/cluster/test_owed_steps.py` checks.
One of its tests was once refused for 20 s beside a fast run. By arithmetic, the plan had counted the steps of the run's last second, though they go as soon as a replay needs their room. It no longer does.

**What is still open.** The first step and the newest cannot go, and the recomputed one is a third. If so much room is lost that three steps do not fit, no fix is possible: the step has nowhere to lie. The 503 says so. `tests/known_issues/test_no_room_to_recompute.py` shows it.

## A run that is no longer accepted

The script of [another bug](../closed/pins-stall-the-next-run.md) submits an endless run of 600,000 particles to four disks of 100 MB. Release 0.2.0 accepted it, and `submit` now refuses it. That run cannot keep every promise.
The disks have 267 MB for steps, which is 85% of 4 × 83 MB less 16 MB for metadata. At the least, a copy of a step takes 34 bytes a particle, or 20.4 MB. The first step has two copies. While a checkpoint is replaced, the old one and the new one have three each.
The newest step with its shortest log takes as much as three, and a shown step that is being recomputed takes two, and two more while its start is copied. Those 13 to 15 copies are 265 to 306 MB, and the script's other run needs 5 MB without any pin.
