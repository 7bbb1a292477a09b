# Tokens that came back

**The problem.** On 320 machines, issuing tokens eight at a time made the leader's loop stand still for 1 to 3.5 s, again and again. The lead passed from server to server, and steps stopped for 40 s.

**The cause.** The leaders' logs show that each token's command came about 210 times, from servers all over the pool. Every 10 s or so, a server passes on the signed records that it knows and the configuration lacks.
But it learns a record from the *appended* configuration, and compared with the *committed* one. So whoever looked between the two sent the token again.
Each such command makes the leader copy and check the whole configuration, and append it once more. That delays the commit, and so still more servers look in time.

**The change.** A server does not pass on a token that the newest appended configuration has. If a later one drops it, the server passes it on as before.
Seven servers on four crowded cores were given about 130 tokens. 28 commands came a second time before the change, and one after it.

**What is left.** The change has not run on a large pool. `ATokenThatAwaitsItsCommitIsNotSentBackToTheLeader` tests the rule, but no test holds a real pool's append open.
Revocations of servers and labs, and alerts, are still passed on in that interval, since they come one at a time. The leader still checks the whole configuration for a note that it already has.
