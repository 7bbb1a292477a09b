# A former leader called a new token wrong, and accepted a revoked one

**Found by.** [An independent check](../../trials/checking-release-0-6.md), in the campaign with seed 306 at 734f7c98. The author of the fix (a model) found the revoked token.

**How it showed.** A server called a token wrong at the moment in which `token` had handed it out, which P93 forbids. That server had been the leader, had heard nothing for eight seconds, and was just rejoining.
A leader that is cut off and also paused for 5.3 s does the same. It also gave a 200 for a token after `revoke` had succeeded, against P419.

**The cause.** Both commands wait until a server that is cut off must have begun to doubt its tokens, and allow it 3 s to notice the cut. But a leader took itself to be in touch for as long as its epoch was open.
A pause restarts the count of each silence, and one of up to 5.6 s passed for harmless. That was worked out for the time that steps stay, and never for tokens.
The campaign's logs were deleted too early, so we cannot prove that its leader had stood still. The eight seconds fit: an election, and the 7 s that `token` waits.

**What failed.** The first search was for a hole in how a server rejoins. Two trials deafened the leader 28 times without pausing it, and none of their 21,554 requests got a 401.
A pause alone does not show it either, since the new leader's call is then waiting in the socket.

**The fix.** A leader was last in touch when a follower last answered it. For tokens, a server also takes a recent pause off that time, since what it hears on waking may be that old.

**The test.** `test_a_command_waits_until_a_paused_leader_doubts_its_tokens`. Both of its cases fail without the fix.

**The cost.** For a few seconds after a pause of about 4 s or more, a wrong token gets a 503 instead of a 401. A leader and a follower that are cut off together, and paused together again and again, could still be late.
