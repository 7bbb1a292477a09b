# A particle could count twice in `coarse_kicks`

**Found by.** An independent review of the code.

**How it showed.** With 2,000 tracers inside an even shell, in physics version 7 and at an accuracy of 1e-5, a step reported 3,770 coarse kicks. It now reports 2,000. So the warning
about "over 0.1% of the particles" could come at half that share.

**Cause.** The number of particles whose force is in doubt was added to the number whose kick is too weak for the velocity grid. A force that all but cancels is often both.

**Fix.** The force pass says which particles are in doubt, and the diagnostics count each particle once.

**Test.** `CountsAParticleOnceIfItsKickIsCoarseAndItsForceInDoubt` in `src/dynamics/leapfrog_test.cpp`. It cannot be built without the fix, so we ran the case above with release 0.4.0 and with this program.

**Cost.** None in bits or formats. Commits that are already stored keep their counts.
