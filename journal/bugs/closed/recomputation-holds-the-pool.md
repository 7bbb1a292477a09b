# The pool recomputed from step 0, and `pause` could not free it

**Found by.** An independent review of 951aeee.

**How it showed.** After two disks were lost, step 964 was recomputed from step 0, although step 778 was whole. The operator paused the run, but for over 120 s no other run or replay got a turn.

**The cause.** The prepare round asked only about the eight newest lasting steps, the checkpoints and the first step. The newest have the same holders, so they are lost together. And the leader never turned to
another run during a recomputation.

**The fix.** The prepare round asks about all lasting steps, and about the recent ones, the newest first, until one is whole. It does so in pages of 4,800 steps divided by the number of servers, so a small pool needs one round.
A recomputation keeps the pool only if its run wants to go on. Otherwise others get their turns, and a restoring replay brings the step back.

**The test.** The simulator's situations `many-kept-steps-lost` and `pause-while-recomputing`, and `ReplayListTest.ALargePoolAsksAboutEveryKeptStepInSmallPages`.

**The cost.** A pool of 600 needs one more round for each eight lost kept steps. Turning to another run throws away what had been recomputed.
