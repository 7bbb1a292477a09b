# Hole substeps hid a time step that was too coarse for a binary

**Found by.** An independent tester of the physics (a model).

**How it showed.** Two close holes with `--hole-substeps 6` ran at half of the first advised step. The energy changed by 169 to 516% with no warning. For two holes alone, `advised_dt` was always null.

**The cause.** The advised step saw only the forces of the main kick. Those leave out the holes' pull on each other, and their near pull on the stars.

**The fix.** After each drift, `BlackHolePaths::sharpness_behind` takes copies of the particles near the holes back through its substeps, and finds their greatest acceleration over softening.
Divided by K², that enters the advised step. Measuring within the drift itself would be cheaper, but a slice that is dissolved in mid-step would lose its part, and the result would depend on the split.

**The cost.** The particles near the holes take their substeps once more, with two sums of the pulls at each stop. We did not time that. No bits of a step change.

**The test.** In `tests/cli/test_judging_time_steps.py`, a hole with a hole or a star must advise K times the step of a run without hole substeps.
