# A galaxy that was said to be at rest drifted

**How it showed.** The tutorial's control moved at 0.86 to 1.39 km/s in five seeds, or about 10 kpc in 8 Gyr.

**The cause.** Each velocity was drawn by itself, so their mean was the dispersion over √n. The usual cure is to subtract the mean. But no server draws all particles, and
a billion would take each of them many minutes. Mirrored pairs would cancel exactly, but they halve the independent particles and forbid lopsided modes.

**The fix.** In version 3 of the models, the velocities of each block of a halo or a bulge are turned until they cancel: subtract the mean, restore each speed, and repeat ten times.
No energy changes and no direction is preferred, so the isotropic distribution function stays as it was. A disc's blocks move with its rotation, so that cannot work there.
Its mean is subtracted if it has up to 2^20 particles, which each server then draws once more. We estimate that the noise of a larger disc moves the default galaxy by under 0.01 km/s. A bare disc of that size keeps about 0.1 km/s.

**The test.** `test_the_noise_of_the_velocities_does_not_make_a_galaxy_drift` found 0.26 to 4.5 km/s with release 0.5, and allows 0.01.
