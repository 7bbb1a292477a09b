# An isolated galaxy from DICE was refused as cosmological

**Found by.** An independent tester of file formats (a model), in 0b7dbf46.

**How it showed.** In format 1, DICE writes a time of 1/(1+z) and a `BoxSize` of 0. With z = 3 the galaxy was refused, and release 0.5 accepted it.

**The cause.** A time that was the scale factor of the header's redshift decided by itself.

**The fix.** Accepting every file without a box would let in comoving runs with vacuum boundaries. But in their numbers, a system in equilibrium has a virial ratio of (1+z)².
So such a file is accepted if its ratio is from 0.6 to 1.5 and under 0.7 (1+z)², and it is 200 times as dense as the universe. Below a redshift of about 0.2 the two ratios are too close, and the flag is still needed.

**The test.** `test_a_galaxy_with_a_redshift_and_no_box_is_judged_by_its_equilibrium` in `tests/cli/test_doubtful_inputs.py`. Its files are synthetic, and we have not run DICE.

**The cost.** A direct sum over up to 8,192 particles, for such files alone.
