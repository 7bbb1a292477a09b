# One forged promise made the leaders depose themselves in turn

**Found by.** The project's own tests.

**How it showed.** In a hostile seed of the simulator, a server stayed out after the attacker's revocation. Its probation never ended, which was [another bug](probation-never-ends.md).
With that out of the way, the pool lost its leader about once a second, for good.

**The cause.** The server had been led to promise the last epoch beneath the others' ceiling. The leader took that to be within reach, and called the epoch after it, which was not. All refused, the leader stepped
down, and the call raised the server's promise by one. The next leader's ceiling was higher by one as well.

**The fix.** A promise is within reach only if the epoch after it is (`can_outbid`). Otherwise the leader climbs toward it.

**The test.** The simulator's `promise-at-the-ceiling`, and the planted bug `promise-at-the-ceiling-outbid`.

**The cost.** None.
