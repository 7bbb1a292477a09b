# A bit that flipped in a migrant was committed

**Found by.** The author of [the check for flipped bits](flipped-bit-lost-committed-steps.md) (a model), by reading.

**The cause.** Each slice summed what left it and what arrived, but nothing compared the two.

**The fix.** Each transfer carries the low word of its particles' digest. The receiver compares, and ends the epoch if they differ. A server of 0.6 sends no sum, so its migrants are unchecked.

**The cost.** Nine bytes for each transfer. Both tallies were already being taken.

**The test.** `StepRunner.NoticesABitThatFlipsInAMigrant`.
