# Forces that cancel below the rounding missed their accuracy

**Found by.** An independent tester of [the fix for forces that all but cancel](forces-that-all-but-vanish.md).

**How it showed.** On tracers inside an evenly spaced shell, the error was up to hundreds of times its limit. Unless the velocity grid was too coarse as well, nothing said so.

**The cause.** Each pull is a float, good to about 1e-7, and a leaf's walk [may meet only so many cells](zero-force-fetches-the-run.md). A leaf that had reached either limit kept its last result in silence.

**The fix.** Such a leaf now estimates its error, from the sizes of its terms and from the tolerance that it reached. Inside shells, that estimate was between one and three times the true error.

- In physics version 8, a leaf that is in doubt sums the pulls of all particles in double precision, if the run is no larger than its walk may fetch anyway. All other leaves have the bits of version 7.
- In versions 7 and 8, the particles that are still in doubt are added to a step's `coarse_kicks`. Over 0.1% gives the warning and the alert that a coarse grid gives. This changes no bits and no format.

These are the median errors on 150 tracers, as multiples of their limit.

| Shell | Accuracy | Version 7 | Version 8 | What limits version 8 |
|---|---|---|---|---|
| 2,000 equal masses | 1e-5 | 98 | 0.04 | |
| 20,000 equal masses | 1e-3 | 6.4 | 0.55 | The velocity grid |
| 20,000 equal masses | 1e-5 | 642 | 0.88 | The velocity grid |
| 20,000 masses that differ by 1e-5 | 1e-3 | 6.8 | 1.6 | The masses are floats |
| 600,000 masses that differ by 1% | 1e-3 | | 8.3 | It is too large for a direct sum |

**The tests.** `test_tracers_inside_an_evenly_spaced_shell` and the last test of `tests/cli/test_forces_that_all_but_vanish.py`. The first of them was the test of this known issue, and failed with release 0.3.0. `GivesTheSameBitsAndPassesAuditsWhereFloatsGiveOut` covers cuts, CPUs and audits.

**The cost.** New runs have physics version 8, which older servers lack. A leaf that sums directly meets every particle of the run, so where most leaves do, the cost grows as N². An independent tester measured 17 times that of version 7 with 60,000 particles. The warning now names two possible causes.

**A second fix, in version 9,** lifts the limit of the velocity grid. The grid was chosen from the sizes of the pulls, so the tracers inside a shell of 150,000 got kicks of 37 units, though 64 bits had room for far more.
When a grid is chosen for a file of at most 262,144 particles, its forces are now computed once. If a step would warn of its kicks, the velocity grid is made finer, as far as that leaves room for the greatest speeds. Other inputs get the grid that they had.
The median error in that shell fell from 12 times its limit to 0.07 times, and that of the table's third row to 0.014. `test_the_velocity_grid_resolves_the_kicks_inside_a_large_shell` was the test of this known issue, and fails without the fix.
Opening such a file costs one more force calculation: 0.2 s of CPU time for 250,000 particles, and 5 s at an accuracy of 1e-5.

**A third fix, in version 10,** lifts the limit of the masses. A leaf keeps what its masses have lost as floats, and the direct sum adds that.
A server does so only if it has few enough particles for such a sum, so the leaves of a large run cost one more bit on the wire, and nothing else. In the shell of the fourth row, the median error fell from 1.6 times its limit to 0.06,
and at an accuracy of 1e-5 from 169 times to 0.013. `test_tracers_inside_an_evenly_spaced_shell[1e-05]` was the test of this known issue.

**A fourth fix, in version 11,** lifts the limit on the run's size. A server cannot hold all of a large run, which was [a bug of its own](zero-force-fetches-the-run.md). So the particles in doubt go to the sources instead (`gravity/direct_sums.h`).
Every server sums the pulls of its own buckets in double precision. The buckets' sums are added as 128-bit integers, so any number of servers gives the same bits. Every leaf now keeps what its masses have lost.

A large file is not loaded to choose its velocity grid. Instead, 8,192 specimens show where pulls seem to cancel, and one more reading of the file gives direct sums for up to 128 of those.
Inside a shell of 300,000, the tracers now meet the accuracy, with masses that are equal or differ by 1e-5 or 1%.

- The tests are `test_tracers_inside_a_shell_too_large_for_one_server_to_fetch`, which was the test of this known issue, the test after it, and `SharesDirectSumsInARunTooLargeToFetch`.
- By the count of pairs, every 16 particles in doubt add about a tenth to a step. Their server talks to all others, and a range that has any is not hedged. A leaf costs about 4 more bytes on the wire, and unequal masses 4 bytes each in memory.
- An audit repeats the walk of such a particle, but not its sum, which no one server can do.

**What no fix can do.** A force can be brought as near to zero as one likes, so no finite precision bounds its relative error. The limit is now about 1e-14 of the pulls, or the velocity grid, which is chosen for the first step. A run warns of both.

An independent tester also found 2.3 times the limit of 1e-5, with no warning, in a speck 2e-8 of a softening length wide. That had [another cause](clumps-on-the-position-grid.md), which version 9 removes.
Runs of versions before 7 do not warn of pulls that cancel. `--forces` did not warn either, and now says how many of the forces that it writes are in doubt (`test_written_forces_have_a_warning_of_their_own`).
