# Point masses on one point got a wrong potential after a restart with a smaller softening

**Found by.** An independent tester of the physics and the files.

**How it showed.** A run with softening 1e-12 was continued with 1e-13, and the potential of two coincident particles was a third of the true one.

**The cause.** A restart keeps the grid while the physics is within 16-fold. But [a grid that resolves a heap](potential-of-coincident-point-masses.md) has no margin.

**The fix.** A grid that resolved the old softening and does not resolve the new one is chosen again.

**The test.** `test_a_heap_after_a_restart_with_a_smaller_softening`.

**The cost.** None.
