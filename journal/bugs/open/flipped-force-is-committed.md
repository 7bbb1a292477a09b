# A flipped bit in a force is committed (open)

**Found by.** Reading, when [flipped bits in particles](../closed/flipped-bit-lost-committed-steps.md) were mended.

**How it shows.** A bit flips in a force, in the tree or in a black hole's path, and the step is committed as it was computed. The audit repeats 1% of the work afterwards, so it names a server that keeps failing, and mostly misses a single flip.
No sound server repeats the mistake. So if the later steps lose all their copies, they cannot be recomputed from a step before it.

**Why no cheap fix is possible.** Particles wait in memory, so a sum can guard them. A force is new, and has nothing to be compared with but what physics says about it. We tried the two checks that physics offers, with 200,000 random flips in the forces of `merger` with a million particles.

| Check | What hides a flip | Flips that it finds |
|---|---|---|
| The sum of all forces is zero | The ordinary errors already sum to ten typical forces, and to more in a larger run | 10% |
| A force is like that of its eight nearest neighbours | They differ by 2% at the median, and by 690% at most | 11%, with a limit that refuses no sound force |

48% of the flips change the force by less than `--accuracy`. Such a force is as right as any other, so no check of its value can ever refuse it. Yet it changes every later digest. Only computing the same bits twice can find it.

**What is left.** Every force could be computed on two servers before the commit. That halves the speed of every run, so we did not build it.
Sums over the tree and the finished forces would find the flips that strike them while they wait, at an estimated 2% of a step. They would miss every flip in the arithmetic, and are not built either.

**Remedy.** Use memory that corrects errors. `--audit-share 1` finds every wrong force soon after its commit, and `recheck` recomputes any stored steps.

**The test.** `tests/known_issues/test_flipped_force.py`.
