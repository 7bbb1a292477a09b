# `trust-disks` was confirmed, and did nothing

**Found by.** An independent review of 951aeee.

**How it showed.** The first seed had returned on an empty disk. It confirmed the command, and the pool still had no leader 45 s later.

**The cause.** The server noted the word for its own campaigns, but a server with no configuration never stands.

**The fix.** The command is confirmed only when the pool has committed again. A server that cannot lead answers 503, so the command line goes on to the next seed.

**The tests.** `test_what_is_confirmed_after_trust_disks_stays_when_an_absent_server_returns`, and the simulator's `trusted-empty-disk`.

**The cost.** The command takes as long as the election.
