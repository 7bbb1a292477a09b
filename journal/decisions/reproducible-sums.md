# Energies that do not depend on the split

Energy and momenta are summed in bins at fixed binary places, so that every server count logs the same bits.

## The problem

Each step logs eight sums over all particles. Floating-point addition depends on order, and the order depends on the
cuts, the threads and the relay tree. The sums must also cope with masses over many decades, an escaper at 1e14
softening lengths, and fast bulk motion.

## Options

- **One fixed-point scale for the run.** The simplest, but the scale must be guessed at step 0, and one escaper's
  angular momentum either overflows it or forces a scale that erases everyone else's.
- **An exact accumulator over the whole range of a double** (Kulisch). Always right, but each term goes to a place that
  depends on its exponent, which does not vectorise, and a sum is some hundreds of bytes.
- **Binned sums** (Demmel and Nguyen 2015). A term is cut at fixed multiples of 42 bits, and a sum keeps its three
  highest bins. A bin's content does not depend on what else was added, so dropping low bins commutes with adding.

Only the third was built. It needs no scale, keeps each term to 2^-84 of the largest, is 49 bytes a sum, and is three
additions a bin in vector registers. The test compares the encoded sums of one slice and of seven, under changing cuts
and on each instruction set.

Kinetic energy uses the mean of the velocities before and after the kick, which belongs to the same moment as the
potential. The advice on the time step is GADGET's criterion for the worst particle; a maximum has no order either.
