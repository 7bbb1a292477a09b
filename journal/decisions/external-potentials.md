# External potentials are recomputed, not stored

An external potential gives a second kick, in double precision, which every server computes from the positions.

## The problem

An independent review tested tidal stripping by faking the host galaxy with four coincident heavy particles. That used up
four of the five particle types, and made the energy useless as a check on the satellite. Streams, dwarfs and subhaloes all
need a fixed host. It must keep the promises of a step: the same bits everywhere, and exact reversal.

## Where to add the force

A step's kick is rounded to 13 bits and stored, so that a backup can repeat the step without computing gravity. We
considered three places for the new force, and built only the last.

| Option | Rounding of a satellite's own gravity | Bytes for each particle and step | Work for a backup |
|---|---|---|---|
| Add it to the force before the kick is rounded | 7e-5 of the host's pull. That is 0.3% for a subhalo that the host pulls 40 times harder, and 7% for a star cluster at 1,000 times. | 6 | None |
| The same, with the 29-bit kicks of accurate runs | 6e-8 of the host's pull, since forces are single precision | 12 | None |
| A separate kick, computed again at every replay | As without a host | 6 | The potential's formula |

The separate kick depends on a particle's position alone, so it needs no storage. It sits inside `Motion::kick`, which the
owner's step, a backup's replay and a rewind all call. None of those had to change.

The only function that the formulas need beyond square roots is the logarithm, and the built-in models already had one that
gives the same bits on every CPU. NFW's closed form loses its digits near the centre, so a series takes over inside 1% of
the scale radius.

## What else had to know

- **The grid** was chosen from the particles' own masses. Massless tracers, or a light cloud at rest, would have got a
  velocity grid too coarse for the host's kicks or too narrow for the fall. The choice now includes the host's pull and depth.
- **The advised time step** follows GADGET's criterion, which treats the softening as the length on which the force
  changes. That is far too strict for a smooth host and a star cluster with a small softening. For the external force, the
  length is at least 2% of the distance from the origin, which gives 200 steps to a circular orbit.
- **A run's physics** is passed between processes as plain bytes, so the list has a fixed capacity of eight terms.

## The result

Orbits converge to galpy's at second order, down to 5e-6 kpc after a gigayear ([validation](../../docs/concepts/validation.md)).

Our first run of the tidal track lay below the published one at all ten outputs, by up to 6.6%. We had divided by the peak
of the model's own first rotation curve. The model's taper moves that peak 7% inward and lowers it by 0.8%, but the tapered
part is stripped at once, and the published track refers to the peak of a pure NFW profile. We changed the script to use
that peak, and ran it again with a new seed. The validation page has that second run.
