# Bound mass, nuclei and other numbers that go into a paper

An independent review used Driftwell as a galaxy dynamicist would, and found queries that gave wrong numbers without a warning.

## `bound` said that a living satellite was destroyed

For the validation's own subhalo with 200,000 particles, the bound fractions at steps 1800, 2200 and 3000 are 0.0267, 0.0197 and
0.0128. `bound` gave 0 for all three. Its frame was the mean of the deepest 5% of *all* particles, which takes in the tidal stream
once the remnant is smaller than that. The frame was then 14.7 km/s off, against a dispersion of 0.8. The validation had missed
this because it did its own unbinding. It now uses the query.

| Option | Why or why not |
|---|---|
| The deepest 0.5% | The review found it 0.2 km/s off. But it only moves the failure to a smaller remnant, and makes the frame noisier. Not tried. |
| The median velocity of the 31 deepest, and then the deepest 5% of those that are bound in that frame | Chosen. It does not depend on how much debris there is, and the final frame is the same as before. |
| A larger sample | A remnant of 1% has 300 particles in a sample of 30,000, so counting noise alone is 6%. Even 200,000 only postpones that. |
| A second sample from a cube around the remnant | Chosen. Most of the sample is then in the remnant. |

We compared the result with unbinding by direct summation in NumPy, at 16 outputs of three subhaloes: the review's, another seed,
and an eccentric orbit. The bound fractions ran from 8.4% to 0.73%. With the default arguments the worst difference was **0.7%**,
and an answer took 0.1 to 0.2 s. With `count=3000` it was 5.3%. No constant was tuned on these.

One limit remained. The search started at the deepest point of the selection's potential. In a made-up case with a remnant of 0.1%
beside a denser, perfectly cold stream, `bound` found the bound end of the stream. Real debris later misled it too, and
[a survey of peaks](finding-satellites.md) replaced that search.

A sample could also miss a black hole. Each type is now sampled at its own rate, with at least 100 particles. A black hole that
outweighs its stars has little potential energy of its own, so the test of binding uses the reduced mass.

## `centres` missed a cusp by several softenings

All clumps smaller than the softening tied in density, and the sphere then moved only four times. Ties are now broken, and each
sphere is recentred until it stands still. That takes dozens of moves, so they are made in a local sample and not by scans of the pool.

Converging is not enough, because in a flat core a small sphere converges on noise. We tried these rules in NumPy on five seeds.
The figures are the worst errors, in softenings of 0.2 kpc.

| The sphere stops shrinking | A bulge | A disc of 43,000 stars | A disc of 2,600 |
|---|---|---|---|
| At one softening or 200 particles | 0.07 | 0.81 | 2.6 |
| At two softenings or 200 particles | 0.06 | 0.81 | 2.6 |
| Also where the density is flat on average over directions | 0.06 | 0.89 | 2.6 |
| Also where it is flat along any direction, and then it widens (chosen) | 0.06 | 0.16 | 0.63 |

Our first guess, the average over directions, fails because a disc's thinness looks like a peak. These are the errors of the
program itself, in kpc, for the bulge:

| Case | Softening | Before | Now |
|---|---|---|---|
| `galaxy:n=1e6` | 0.06 | 0.15 | 0.002, and 0.004 with another seed |
| The same with `softening=0.2` | 0.2 | 0.47 | 0.002, and 0.004 with another seed and a wider bulge |
| The primary's bulge in a merger remnant of 1e6, from the deepest particles, at three times | 0.1 | 0.30 to 0.48 | 0.011 to 0.013 |
| Both bulges in that remnant | 0.1 | 0.30 to 0.49 | 0.011 to 0.015 |

A disc alone has no nucleus, and its centre is found to about 0.06 kpc. `frame` used to move from the nucleus to the centre of mass
of a sphere, up to 0.46 kpc away, which changed the m = 1 amplitude up to twelvefold. It now stays on the nucleus.

## The rotation curve

It gave the force of half a step later, and summed each slice in floating point, so its last digits depended on the split. It now uses
the step's own positions, and every pair enters a [reproducible sum](reproducible-sums.md) as a term of its own. For 32 radii and
a million particles on two cores, that takes 1.0 s in place of 0.4 s. The operators' force check keeps the faster sum.

## G and the units

`--G 1` kept the labels kpc, 1e10 solar masses and km/s, so the time in gigayears was 207 times too long. Refusing every mismatch
would break each command that gives only `--G`, and writing no units would leave yt to assume GADGET's. So one unit is derived from G,
and the user is told. Deriving the velocity alone would have mislabelled the common G of 4.3e-6, whose time was right before, so
the usual systems are recognised first. The labels of runs that are already stored are corrected in the same way when they are read.

## Selections that can only be mistakes

A galaxy that does not exist gave an empty answer. A file can number its galaxies too, so the model's text cannot settle this. Instead, a
selection that comes back empty is followed by a count of the galaxy's IDs. Answers that find something cost no more than before.

`axis=y` looks from −y, and `axis=0,1,0` from +y, so their velocity maps have opposite signs. Turning `y` round would mirror the pictures
of existing scripts. It is refused when the line-of-sight velocity is used, with a message that gives both directions.
