# Very far outliers get no kick (open)

**Found by.** The author of a related fix.

**How it shows.** The workload `outliers` has a fiftieth of its particles at all distances out to 1e14 softening lengths.
Over half of those get a kick that is wrong or zero, so the 99th percentile of the force error is 0.76, and not under 5e-3.
The other particles meet the accuracy. `--forces` shows the error, and the first step warns of it.

**Cause.** All particles share one velocity grid of 64 bits. It must hold the speeds in the galaxy, and it is already as fine
as they allow. Kicks weaken with the square of the distance, so those at 1e14 softening lengths would need about 40 bits more.
Each lost kick is under 2^-45 of the median kick.

**What was tried.** [Physics version 6](bug-gravity-rounded-away.md) made the grid as fine as it can be, and refuses an input whose
ordinary kicks it cannot resolve. Refusing this input too would break the promise that outliers up to 1e14 softening lengths fit.
A true fix needs wider velocities, or a unit for each particle. Either changes the stored form of a particle and the digest,
and has not been attempted.

**Test.** `tests/known_issues/test_far_outliers.py`, which is expected to fail.
