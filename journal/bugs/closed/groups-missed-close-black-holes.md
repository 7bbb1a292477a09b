# `groups` missed most of the stars about close black holes

**Found by.** An independent tester of the fixes (a model) saw a group of 276 among 5,003 particles. That scene was not kept, so we rebuilt what it probably was.

**How it showed.** Three black holes circled within 5,000 light stars. `bound` kept all, and `groups` listed from none to all of them, depending on the orbit.

**The cause.** A seed and its model took the frame of one hole, which moves too fast to hold the stars.

**The fix.** A heavy body's seed is first tried with 1,024 neighbours. Where a few bodies have most of a model's mass, all that lie within half of its members give its centre and velocity.

**The test.** `test_close_black_holes_hold_their_stars_together` in `tests/cluster/test_centres_beside_heavy_bodies.py`.

**What failed.** Trying the 64 nearest neighbours first mended nothing. [Wider orbits](groups-miss-wide-black-holes.md) are still wrong.
