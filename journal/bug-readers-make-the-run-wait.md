# On nearly full disks, a reader can make the run wait for room (open)

**Found by.** An independent review of [the fix for owed steps after the loss of a server](bug-owed-step-never-comes-back.md#after-the-loss-of-a-server), which caused it.

**How it shows.** A run took 97% of the planned room on four servers, and one was removed. In 30 s with a client that read owed steps, the logs reported 43 waits for room, and the run made 145 steps.
Without the client they reported none, and it made 197. A wait can last for up to 5 s.

**The cause.** The replay of an owed step may begin where only the shortest logs fit beside it. The run then has to wait while the stores compact their logs.

**What was tried.** Ending the replay at the first wait never let it finish, and not beginning it left a promised step unreadable for as long as the run advanced. That is the worse bug, so the waits stay.

**Since then.** With [the fix for tight disks](bugs/replay-fills-tight-disks.md) the test passed, but the pool had refused some of its reads for lack of room. It now reads for 45 s and accepts no such refusal.
None of three runs showed a wait, so what is left may be only [that refusal](bug-owed-step-never-comes-back.md), but nothing shows that the waits are gone.

**The fix for one lost machine.** `submit` now [reserves the room](bug-owed-step-never-comes-back.md#after-the-loss-of-several-servers). In two trials of that case the run did not wait. But in one, the fourth read in a row was refused for lack of room, while the third step was still being recomputed. So its test is still expected to fail.

**What is left.** If faults take more than that, the disks cannot hold both the replay and the run's steps under way, so one of two promises must break. We let the shown step come back.
The run stands still for as long as the replay works, which is about as long as the run took from the nearest stored step.

**The tests.** `test_readers_on_nearly_full_disks.py` and `test_no_room_to_recompute.py` in `tests/known_issues`, which are expected to fail.
