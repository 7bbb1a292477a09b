# On nearly full disks, a reader can make the run wait for room (open)

**Found by.** An independent review of [the fix for owed steps after the loss of a server](owed-step-never-comes-back.md#after-the-loss-of-a-server), which caused it.

**How it shows.** A run took 97% of the planned room on four servers, and one was removed. In 30 s with a client that read owed steps, the logs reported 43 waits for room, and the run made 145 steps.
Without the client they reported none, and it made 197. A wait can last for up to 5 s.

**The cause.** The replay of an owed step may begin where only the shortest logs fit beside it. The run then has to wait while the stores compact their logs.

**What was tried.** Ending the replay at the first wait never let it finish, and not beginning it left a promised step unreadable for as long as the run advanced. That is the worse bug, so the waits stay.

**Since then.** With [the fix for tight disks](../closed/replay-fills-tight-disks.md) the test passed, but the pool had refused some of its reads for lack of room. It now reads for 45 s and accepts no such refusal.
None of three runs showed a wait, so what is left may be only [that refusal](owed-step-never-comes-back.md), but nothing shows that the waits are gone.

**The fix for one lost machine.** `submit` now [reserves the room](owed-step-never-comes-back.md#after-the-loss-of-several-servers). In two trials of that case the run did not wait. But in one, the fourth read in a row was refused for lack of room, while the third step was still being recomputed.

**The refusal.** The two steps that had been read before still had brief pins. The plan gave those pins room that the servers' metadata and the steps under way need, so too little was left for the next replay. They now leave all of that.
`submit` also [reserves three waypoints](owed-steps-come-late.md), which give way after a loss. So the largest run need not make way even after two of five servers are lost. `tests/cluster/test_owed_steps.py` has both cases.
The refusal did not show in every run, so `BriefPinsLeaveTheRoomOfTheReplayBesideTheServersMetadata` checks the arithmetic.

**What is left.** The first step, the run and the replay need the room of four and a quarter steps, and `submit` demands eight. If faults or a lower `--disk` take the difference, one of two promises must break. We let the shown step come back.
The run stands still for as long as the replay works, which is about as long as the run took from the nearest stored step. A run that release 0.6 has accepted may have the room of only five.

**The test.** `tests/known_issues/test_no_room_to_recompute.py`, which is expected to fail.
