# Potentials were 0 if one type had a tiny softening

**Found by.** An independent review of 951aeee.

**How it showed.** A cluster had one black hole with a softening of 1e-18, and `fields=potential` gave 0 for nearly every particle.

**The cause.** Each slice's part was rounded to 2^-62 of the deepest potential that the least softening allows.

**The fix.** The parts are added as floating-point sums (`ReproducibleSum`), like those of the other fields.

**The test.** `test_potentials_beside_a_point_mass` in `tests/cluster/test_awkward_queries.py`.

**The cost.** Each part takes 53 bytes a particle on its way between servers, in place of up to 9.
