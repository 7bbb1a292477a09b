# A stretched lattice of tiny clumps misses the median of `--accuracy` (open)

**Found by.** An independent tester (a model).

**How it shows.** P111 says that the median error of the forces is at most `--accuracy`. Take 20³ clumps of 26 equal particles, each 1e-3 wide, with the spacings 1, 1 and 1.3 and `--softening 1.2`.
In physics version 13, the median is then 1.2e-3 where the limit is 1e-3, and there is no warning. The higher percentiles hold, and the same clumps at random places have 4e-4.

**The likely cause,** which we have not traced. Each interaction is bounded, but the errors of equally lopsided cells line up. The tolerance of their sum is [measured, and not proven](../../decisions/bounded-force-errors.md#what-is-still-measured).

**What was tried.** A smaller core in the spline (1467f643 and 2fdcaf7f) lowered the unstretched lattice from 0.97 to 0.80 of the limit. It is held back as untested: it changes the bits of large runs, and the survey of compound scenes has not been repeated with it.
It was not tried on this lattice, which the same gain would leave at about the limit.

**The remedy.** Give a tighter `--accuracy`, and check the result with `force-check`. The check matters, since the error follows the flag: the unstretched lattice was at its limit with 1e-4 too.

**The test** is `tests/known_issues/test_stretched_lattice.py`.
