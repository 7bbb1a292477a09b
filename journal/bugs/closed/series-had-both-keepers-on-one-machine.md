# Both keepers of a series could be on one machine

**Found by.** An independent tester (a model).

**How it showed.** One lab had three machines with two servers each. Three of 16 series had both copies of their rows on one machine.

**The cause.** The keepers were spread by lab alone.

**The fix.** The second keeper is on another machine, if one has room.

**The test.** `TheTwoKeepersAreOnTwoMachines`.

**What is left.** A series that was whole before keeps its keepers, and the status counts them as two. Its rows can be computed again while its run lives.
