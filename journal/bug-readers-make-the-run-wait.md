# On nearly full disks, a reader can make the run wait for room (open)

**Found by.** An independent review of [the fix for owed steps after the loss of a server](bug-owed-step-never-comes-back.md#after-the-loss-of-a-server), which caused it.

**How it shows.** A run took 97% of the planned room on four servers, and one was removed. In 30 s with a client that read owed steps, the logs reported 43 waits for room, and the run made 145 steps.
Without the client they reported none, and it made 197. A wait can last for up to 5 s.

**The cause.** The replay of an owed step may begin where only the shortest logs fit beside it. The run then has to wait while the stores compact their logs.

**What was tried.** Ending the replay at the first wait never let it finish, and not beginning it left a promised step unreadable for as long as the run advanced. That is the worse bug, so the waits stay.

**Since then.** With [the fix for tight disks](bugs/replay-fills-tight-disks.md) the test has passed in both of two runs. It passed at the end of release 0.6 too. But an independent tester found that the run is spared there because the replay is refused: the third read got a 503 for lack of room, after one server of four was lost.
So the test no longer stages this bug, and nothing shows that it is gone.

**The test.** `tests/known_issues/test_readers_on_nearly_full_disks.py`, which is expected to fail.
