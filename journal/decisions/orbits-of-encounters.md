# The orbit of an encounter

`encounter` started its galaxies on the Kepler orbit of two point masses. But the default halo reaches 560 kpc, so the galaxies start
inside each other, and only a part of the mass pulls. An independent review asked for pericentres of 6, 10 and 20 kpc, and the nuclei
passed at 13.0, 16.4 and 40.5. A circle of 50 kpc reached 109.

## What we tried

All runs had 40,000 particles. The figures are the first pericentre's difference from the one asked for. The galaxies' own noise
moves a pericentre by about a tenth at that size, so each figure of the first row is the mean of a run and of the same galaxies with
the orbit turned by 180 degrees.

| Orbit | Example | Equal, 10 kpc | 1:50, 20 kpc, e = 0.6 | 1:5, 15 kpc, e = 0.8 | Equal, 30 kpc, e = 0.5 |
|---|---|---|---|---|---|
| In both mass profiles, with no friction | −19% | −15% | −10% | −36% | −50% |
| Residuals of the best fit with Chandrasekhar's friction | −13% | −12% | +9% | +1% | −3% |
| Residuals of the chosen fit | +2% | −2% | +2% | −8% | +2% |

We expected the first row to be enough, because the review's integration without friction had been within 17%. But its orbits were
fast. On a bound orbit, friction halves the pericentre before the first passage.

Chandrasekhar's formula fits the slow orbits, and is too weak for the fast ones. The chosen form keeps his dependence on mass and density.
Its factor, and its powers of the speed and of the Coulomb logarithm, were fitted to twelve such means. It is a fit and not a theory, and
it overestimates how fast a circular orbit decays, so circles are not corrected and no rate of decay is printed.

The radial speed at the start is kept, and the tangential speed is found by bisection. It is never raised so far that the galaxies would
first move apart. If that is not enough, the user is told to expect a spiral.

[The validation](../../docs/concepts/validation.md#orbits) has the results for seeds and galaxies that had no part in the fit.

## Old runs

A run stores its model as text, and makes step 0 from it again in a recovery, a replay or `verify`. So a text's particles must never
change. A text with no `version` keeps the Kepler orbit, and the command line adds `version=2` to a new one. An older server refuses that
key, so it cannot make other particles in silence. Renaming the model would have done the same, but would have left the wrong orbit under
the name that people already use.

## Control runs

The guide's recipe for a control run used the model `galaxy`. That had other IDs, so `galaxy=1` and the merger's IDs selected nothing. With
a denser companion it also had another time step, 1.91e-4 against 1.52e-4. Adding both to the recipe would have left two things to
forget, so `alone=1` now makes the control run from the encounter's own description.
