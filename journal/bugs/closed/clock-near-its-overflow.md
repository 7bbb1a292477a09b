# A hostile leader could leave the pool's clock just short of its overflow

**Found by.** [An independent attack on the configuration](../../decisions/a-third-attack.md) (a model).

**How it showed.** After the revocation, a pin that would have lasted beyond the overflow failed. By reading, so did uploads and the holds on older checkpoints.

**The cause.** Each leader goes on from the last one's clock, and the rebuilding of the configuration copied it.

**The fix.** The rebuilding restarts a clock that has passed 140,000 years. Every hold keeps the time that it had left. Times at which something is said to have happened are brought back to the present, so a clock that was put back does no lasting harm either.
We did not let followers bound the clock's advance by their own. A suspended machine would then refuse an honest leader, and an empty disk has nothing to go by.

**The test.** `test_a_clock_that_was_set_near_its_overflow_starts_again`.

**The cost.** After such a restart the pins have new numbers. A release that names an old one gets a 202 with the new one.
