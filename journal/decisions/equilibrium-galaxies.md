# Galaxies in equilibrium

The model `galaxy` draws each component from a distribution function in the potential of all of them. What remains of its
disc's unsteadiness is noise from the halo's particles.

## The problem

The galaxies of `merger` have Gaussian speeds, and their discs' mass is taken as spherical. An independent review left one
alone, and its surface density changed by up to 49%. We wanted at most 8%, and if possible 4%, in each of 12 rings of equal
mass for 0.25 Gyr, with a million particles and Q at most 1.5.

The usual tools (GalactICS, MAGI, AGAMA) write a file. We need each server to make its own share with the same bits, so
the model can use no mathematical library, and must be solved quickly on every server.

## The method

- **The potential.** GalactICS subtracts an analytic disc so that a few multipoles will do. We keep 133 multipoles instead,
  which needs no special case. The radial integrals are exact for a source that is linear between the radii, because a high
  multipole's kernel is narrower than a step of the grid.
- **Halo and bulge.** Eddington's formula needs second derivatives of a tabulated potential. We solve a triangular system for
  a piecewise constant f(E) instead. A value that would have to be negative shows where a model is impossible.
- **The disc.** We wanted a distribution function that is Gaussian in v_R and v_z at each position and angular momentum.
  Then the density is an integral in one dimension, and sampling needs no rejection. That ruled out functions of actions.

The whole solution takes 0.2 s for each galaxy, and a particle then takes about 1 µs. A pool's leader also reads the
model's text, so the solution is put off until the first particle is drawn. Blocks are laid out from the analytic profiles.

## The disc's third integral

We compared GalactICS's vertical energy with the third integral of a Stäckel potential. The first is the limit of the second
for an infinite focal distance, so one changed line gives it. The table has the imbalance of the radial Jeans equation in
Driftwell's own forces, as a percentage of gravity. It is the mean of two seeds with four million particles.

| Radius (kpc) | 1 | 2 | 3 | 4.5 | 6 | 8 | 11 |
|---|---|---|---|---|---|---|---|
| Vertical energy | −1.7 | −3.3 | −3.0 | −2.4 | −1.9 | −1.3 | −0.7 |
| Stäckel integral | −0.2 | 0.5 | 0.7 | 0.3 | 0.1 | 0.1 | 0.1 |

We kept the Stäckel integral. In the mean of six seeds, the two innermost rings still lose about 1.5% of their mass in the
first 35 Myr. We think that softening, which the solution ignores, is the cause, but did not test that.

## Choosing the defaults

Our first defaults changed by 5.6%. These trials have a million particles, one seed each, and a step of 4e-4.

| Change | Largest change of a ring | Rms in the second half |
|---|---|---|
| None: disc of mass 4.5 and scale 2.8, halo of mass 100, 40% stars | 5.6% | 1.8% |
| 65% stars | 7.1% | 2.2% |
| 25% stars | 4.8% | 1.5% |
| Disc of mass 3.6, Q 1.45 | 5.8% | 2.1% |
| Scale 3.2, Q 1.45 | 4.9% | 1.7% |
| Disc of mass 5.2, halo of 80, 27% stars, Q 1.44; two seeds | 3.4%, 4.7% | 1.3%, 1.7% |
| The same with mass 5.5 and scale 3 | 3.2% | 1.1% |

We had guessed that more stars and a lighter disc would be steadier. Both were worse. The heavy halo particles drive the
noise, and a lighter disc at the same Q is colder and so responds more. We took the last row, with 25% stars and Q = 1.4.
[Validation](../../docs/concepts/validation.md#a-galaxy-in-equilibrium) has the results for new seeds.

Giving the halo light particles near the disc and heavy ones outside would lower the noise further. We did not build it,
because in an encounter the other galaxy's heavy particles would pass through the disc.

## What failed on the way

- With σ_R exponential all the way in, discs with Q = 2 or without a halo had centres so hot that their stars reached every
  radius, and the fit missed the surface density by 30% or more. σ_R now levels off at half the circular speed, and those
  fits are within 3%.
- With one default height, a disc with Q = 1.1 or a quarter of the mass was refused as too thick to be so cold. The default
  height now falls as far as is needed.
- Beside a heavy black hole, cubic interpolation of the disc's log density overshot, and put most of the disc inside a
  parsec. The ratio 2K/|W| of 0.19 gave it away. The density now has a ceiling, and the mass that will be drawn is checked.

## Labelling galaxies

A list of ID ranges would have had to travel with every export and branch. A label in the ID's high bits travels by itself,
and makes a galaxy a plain range of IDs for queries. The low 32 bits stay unique up to four billion particles.
