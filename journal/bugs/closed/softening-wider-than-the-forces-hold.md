# A softening of over 2^64 grid steps was silently narrowed

**Found by.** An independent tester of physics version 9. The bug is as old as 951aeee.

**How it showed.** A cold ball of radius 1e-9, with a softening of 0.05 and a `--dt` of 1e-6, got kicks 368,000 times too strong, with no warning.

**Cause.** The position grid is made fine enough to show the fall of one step. Deep inside the softening that fall is tiny, so the kernel came to span more steps than the forces' floats can hold, and `Rules` clamped it.

**Fix.** In version 9 the widest softening spans at most 2^58 steps. That leaves room for the spline's reach, and for a branch that keeps the grid with a softening 16 times as wide.
In any version, a kernel that is still clamped puts every force in doubt, so the run warns. Older versions keep their bits, and so their wrong kicks.

**Test.** `test_a_cold_ball_with_a_short_step` in `tests/cli/test_deep_inside_the_softening.py`, which fails without the fix.

**Cost.** In such a system the first steps may move no particle, until the velocities have grown.
