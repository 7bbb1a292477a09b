# Thousands of waiting runs overload the leader (open)

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it shows.** From about 1,700 waiting runs, [the leader's loop stood still for up to 1.2 s](thousands-of-runs.md), and epochs ended without a fault. No real pool has held the promised 4,000.

**What is left to do.** Repeat that trial on the present code, with long histories, a restart and a return on an empty disk.

**The test.** None yet.
