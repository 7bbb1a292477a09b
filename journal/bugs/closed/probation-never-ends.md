# An honest server stayed on probation after an attack

**Found by.** An independent review of 951aeee.

**How it showed.** In one of 700 hostile seeds of the simulator, 500493, a server was still left out 159 s after the attacker had been revoked. It asked to join every 4.8 s, and was told each time that it was on probation.

**The cause.** A server asks three times in its own suspicion timeout, which a forged poll had raised to 14.4 s. The leader's was 0.9 s, and it began the probation anew whenever two requests were more than three of those apart.
A server learned the leader's timeout only from plans, and one that is left out gets none.

**The fix.** The leader's answer to a join request carries its timeout. Gaps between requests also prolong a probation only for the ten minutes for which stalled links do.

**The test.** The simulator's situation `probation-with-a-long-timeout`, and `EligibilityTest.AProbationEndsAlthoughTheServerAsksSeldom`.

**The cost.** A redirect has a new field.
