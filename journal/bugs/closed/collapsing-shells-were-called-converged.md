# `shape` called a shell converged while it shrank to a needle

**Found by.** An independent tester of the clients (a model), as a lead.

**How it showed.** With a misplaced centre, a converged shell had the `count` 1,013, where its stated ellipsoid holds 326.

**The cause.** A round's change was measured in units of the long axis. A fit that shrinks toward a needle halves its short axes in each round, and that soon counts as no change.

**The fix.** The change is measured in the frame in which the last ellipsoid is a sphere. Such a shell now runs out of particles, and its ratios are NaN. Its limit was too tight at first, so that [narrow shells never converged](narrow-shells-never-converged.md).

**The cost.** A thin shell takes more rounds. [The frame of an unbinding](../../decisions/frame-of-an-unbinding.md#the-cost) has a time.

**The test.** `test_a_converged_shell_holds_its_count_wherever_its_centre_is`.
