# `bound` counted a passer in its host's core

**Found by.** An independent tester (a model).

**How it showed.** A compact satellite crossed a host's core at 1.5 times the speed of escape. `bound` counted 585 of its 600 particles, and gave the host, which rested, the speed 1.49.

**The cause.** The passer's own well holds it in any frame. The test of whole clumps cut them by position alone, and took them for points.

**The fix.** [The selection is divided among sources first](../../decisions/tracked-systems.md), and their orbits are judged in their true mutual potential.

**The test.** `test_bound_leaves_out_a_passer_in_the_core_of_its_host`.
