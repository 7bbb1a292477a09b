# Trying the default step

## The problem

In an external cusp, a model's default step could lose most of the energy, and `evolve` said nothing. The step came from a formula for each kind of term: one for cores, one for cusps wider than the softening, and one for sheets.
A cusp within the softening, or one that other terms make particles cross faster, fitted none. Each passage through a cusp errs in proportion to the step, so the error depends on the orbits and not only on the field.

| Option | Verdict |
|---|---|
| Another formula, with the time to cross the pericentre | The least pericentre falls with the number of particles, and has no floor in a cold body |
| A stricter `advised_dt` | It is the least over all particles, so one close passage would pause a sound run |
| Try the step on some orbits (chosen) | It needs to know no kind of term |

The formulas stay as the first guess, which physics version 11 needs anyway. `dynamics/trial_orbits.cpp` halves it until 64 orbits of each component err by 3% of their kinetic energy on average, over 25 crossing times.
A body that flies past unbound is left out, since its run may end first, and else pauses.
It compares the work of the external kicks with the fall of the potential, so the crude rigid spheres that stand for the model add no error of their own.

The table gives the greatest change of the energy over the mean kinetic energy, in one run of `evolve` with 100 particles. The model is `plummer:mass=1,radius=3` unless it is named.

| External terms | Until | Before | Now | The step fell by |
|---|---|---|---|---|
| `hernquist:mass=100,scale=0.3` | 0.04 | 55% | 1.1% | 8 |
| Eight of `hernquist:mass=12,scale=0.3` | 0.04 | 92% | 0.06% | 16 |
| `collapse` in `hernquist:mass=10,scale=0.2` and `plummer:mass=300,scale=2` | 0.05 | 34% | 0.2% | 16 |
| `nfw:mass=1000,scale=16` | 0.3 | 2.5% | 0.3% | 2 |
| `hernquist:mass=100,scale=1` | 0.1 | 0.3% | The same | 1 |
| A `galaxy` of 300 without a halo, in an NFW halo and a Hernquist bulge | 0.5 | 0.6% | The same | 1 |

**Wrong guesses.** We first gave the orbits their circular speed as a dispersion, which is nearly nothing at a Plummer sphere's centre. With that and a limit of 1%, steps came out two to four times shorter than needed.
We also extrapolated from the last trial that took under 131,072 steps, and got a step that was 32 times too short. Trials are now cut short first.

## What an error of the energy is a share of

The total is near 0 on a parabolic orbit, and is mostly a constant in a deep well. The kinetic energy alone is 0 at a cold start and at a radial orbit's far end.
So the scale is the greater of the kinetic energy and half of the virial, which the external forces join as the sum of m x·a. It needs no memory of earlier steps. A step with substeps also reports the energy of its first, so a loss within step 1 shows.

A satellite's inner energy is no part of this scale. A sound flyby errs by more than that in its orbit's energy, so the total cannot show a satellite that heats itself.
