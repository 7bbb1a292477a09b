# `trust-disks` succeeded in a healthy pool

**Found by.** An independent tester of release 0.7 (a model). Release 0.6 has it too.

**How it showed.** Given through a server that did not lead, the command ended with status 0 about half of the time, against P27. The order itself did not enter the configuration.

**The cause.** The test for a leader looked twice at whether this server leads, since `Roles::leader()` is not the leader's ID. So a follower took the order and asked for votes, and the next commit confirmed the order.

**The fix.** A server that takes part in an epoch refuses at once. A commit now confirms the order only if a campaign had found the pool waiting for it, which also covers a server that is about to rejoin a healthy pool.

**The test.** `driftwell_sim --staged trusted-needlessly`.
