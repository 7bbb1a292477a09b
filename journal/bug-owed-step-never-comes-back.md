# Some requests never got an owed step

**Found by.** An independent tester of [owed steps](bug-shown-step-is-gone.md).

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

**What is still open.** An independent tester ran 97% of the largest accepted run on five servers, and removed one that had died. A shown step then answered 503 for over 100 s, while the run went on, as it does in 0.2.0.
The room for the replay is counted only at `submit`, and nothing makes the run yield later. A `pause` brought the step back in 6 s. No fix has been tried, and there is no test yet.
