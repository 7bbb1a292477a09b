# A slow removal made the leader refuse all commands

**Found by.** An independent review of 951aeee.

**How it showed.** `driftwell remove` asks again every 15 s. With 32 such commands waiting, pins got 503 after two minutes, and `resume` found no leader, even after the
commands had been killed.

**The cause.** The leader kept each request until it could answer it, in one list of 256 places for all commands.

**The fix.** The leader forgets a request for a departure when its call ends, and such a call now lasts only as long as that of any other command. The order itself stands.
Departures also have places of their own, so that even hundreds of them at once leave room for other commands.

**The test.** `driftwell_sim --staged repeated-removal`.

**The cost.** None.
