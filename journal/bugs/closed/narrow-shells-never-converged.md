# Narrow shells of a smooth disc never converged

**Found by.** An independent tester (a model). No release had it.

**How it showed.** `shape` with 32 shells of about 1,350 stars called 12 of 64 converged, where release 0.8 has 59.

**The cause.** [The fix for shrinking shells](collapsing-shells-were-called-converged.md) measured a round's change in the shell's stretched frame, but kept the limit that was meant for units of the long axis. A disc's change is about a/c times as large there.
In a narrow shell, each round swaps many particles, so the fit wavered above that limit for all 100 rounds.

**The fix.** There are two questions, and each now has its own limit. The ratios and axes must stand still in units of the long axis, as in 0.8. And the change in the stretched frame may be as large as the noise that renews itself.
A change d swaps N d / w of a shell's N particles, where w is its width over its radius. Their shot noise is the next change, and the two are equal at d = 1 / (N w). That is the limit, up to the noise of all N particles. Now 58 of the 64 converge.

**A wrong guess.** We first allowed the noise of all particles in every shell. That let wide shells pass that were still losing a tenth of their particles in a round, and the earlier fix's test failed.

**What remains.** The tester also saw two small shells of a round disc drift, to a b/a of 0.64 and 0.46 where 0.8 has 0.87 and 0.95. They still do. A fit in NumPy ends at the same values after 100 rounds, so they are the method's own answer, and 0.8 stopped at a pause on the way.
Where the density hardly falls, the method magnifies the noise of a few hundred particles. In 80 inner shells of 20 seeds, that fit gave a b/a below 0.8 in 25 with the rule of 0.8, and in 29 with today's. A further rule that stops once the count no longer falls gave 28, so we left it out.

**The cost.** No shell takes more rounds than it did with the faulty limit, unless its ratios still move. We did not time it.

**The test.** `test_narrow_shells_of_a_round_disc_converge`.
