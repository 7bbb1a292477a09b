# A step as six bytes a particle

A kick is rounded to three 14-bit mantissas and a shared exponent as part of the physics, so a follower can repeat a
step from 6.4 bytes a particle.

## The problem

The design study measured that sending and syncing a server's 2M particles costs more than computing their forces. A
step changes a particle by one kick, and the rest is integer arithmetic that anyone can repeat. But a kick on the
velocity grid is three 64-bit integers, of which the force (good to 1e-3) justifies about ten bits each.

## Options

| Kick | Bytes | Added error | Verdict |
|---|---|---|---|
| The three floats of the force | 12 | none | Twice the bytes for digits that are noise |
| The force's own 8-bit exponent, 13-bit mantissas | 6 | 1.4e-4 (estimated) | Applying it needs floating point |
| An exponent on the velocity grid (6 bits), 14-bit mantissas | 6 | 7e-5 (estimated); under 2.2e-4 (tested) | Chosen |
| One exponent for a block of particles | 5.3 | unbounded | Bits would depend on the order of particles |

The third makes applying a kick a shift and an add. Its exponent cannot go below the velocity grid, so a far outlier's
kick is zero; an export's acceleration therefore takes the same mantissas with no lower limit on the exponent. Added in
quadrature to 1e-3, the rounding costs a quarter of a percent. It would be a floor for someone who asks for much more
accuracy, so below 3e-4 the same code uses 30-bit mantissas and 12 bytes.

Both moves round half away from zero and depend only on what they leave alone, so negating the time step undoes a step
bit for bit (Rein and Tamayo 2018). That also gives an owner a cheap way back after a failure: it keeps the last few
kicks and departed particles, not copies of its slices.

## The order of a slice

Kicks carry no IDs, so owner and follower must agree on an order. Keeping the order of survivors would move the whole
slice each step. Instead the last particles fill the holes and arrivals go at the end, which costs in proportion to the
migrants. The price is that a slice's order has no meaning in space, so its packed form cannot exploit neighbours.

With `bench/leapfrog_bench.cpp`, a change takes 6.39 bytes a particle when 1.7% migrate and 8.71 when 11.8% do.
