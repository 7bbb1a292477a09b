# Choosing the grid

The integer grids come from a few order-independent facts about the input, and are no finer than is useful.

## The problem

State is 64-bit integers, and users pick no box. Nineteen digits must cover escapers out to 1e14 softening lengths and
still resolve the softening, which leaves 2e-5 of it. A shuffled file must give the same grid, or its digests differ. And
every bit of resolution is a bit that migrants, copies and bases carry.

## Options

Bytes a particle after packing `merger:n=2e6`, with everything else equal:

| Grid | Position unit (kpc) | Velocity unit (km/s) | Bytes |
|---|---|---|---|
| **Chosen:** positions from the softening, velocities from the weakest kick | 2^-20 | 2^-22 | 22.1 |
| Velocities about as fine as their range allows | 2^-20 | 2^-43 | 29.9 |
| Positions too, from the input's own box | 2^-50 | 2^-43 | 40.9 |

A kick is rounded to 14 bits anyway, so the velocity unit is 2^-14 of the kick at the system's edge. That kick counts
every particle at the lightest mass, because a black hole feels only the dust around it. Below 100,000 particles bytes
cost nothing and single orbits matter, so the unit is 2^16 finer. A cold start has no speeds, so the range comes from the
escape speed of all the mass within one softening.

Units are powers of two, and the origin is 0 unless the system is farther from there than it is wide. So converting to
float64 is exact for ordinary runs, and their exports need no residuals.

## Wrong guesses

- **The extremes would be enough.** They cannot tell point masses (a softening of 1e-20, where the range must come from
  the system) from a galaxy with one outlier (where the resolution must come from the softening). The survey now takes
  the median radius of the 65,536 particles with the lowest hashed IDs, which no order and no outlier can change.
- **The unit need never be finer than 2^-40 of that radius.** With three clumps 1e14 softenings apart the median radius is
  their separation, and each clump would have become a few grid points. A test with two clumps had passed by luck.
- **Typical speeds follow from the typical radius.** Not when most particles sit in a speck and the rest fall onto it, nor
  when the step is too long for the speck and blows it apart. The range now covers 2^32 steps at a speed that allows for
  both, up to the promised 1e14 softenings. Whatever range nothing can reach is given up for resolution, which is what
  lets a system of 1e-8 softenings keep its shape.

Each of those is now a case in `tests/support/workloads.py`.

## What it cannot do

One grid serves all. Beside an outlier at 1e14 softenings, nothing finer than 1e-4 of a softening is resolved, and the
outlier's own kicks round to zero. Outliers beyond about 1e16 are refused, not rounded in silence.
