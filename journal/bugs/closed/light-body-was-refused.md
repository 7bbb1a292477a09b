# A light body round a heavy one was refused

**Found by.** An independent tester of the physics and the files.

**How it showed.** The Earth with a satellite, or the Sun with an asteroid, was refused because no grid could resolve its kicks. The release before integrated both rightly.

**The cause.** [The fix for frozen particles](point-mass-froze-particles.md) required that every kick of a few bodies is resolved. The smallest was the heavy body's recoil, on which no orbit depends.

**The fix.** The refusal goes by each body's kick with respect to the others, which counts the masses of both. The grid is chosen as before.

**The test.** `test_a_light_body_round_a_heavy_one`.

**The cost.** The heavy body's recoil may be rounded away. The first step warns of that.
