# Galaxies among others: external potentials, and small companions

An independent tester (a model) found that a built-in galaxy was made as if it were alone in two respects. Both changes are in version 5 of the models, which new runs get with physics version 12. Stored texts keep their particles.

## Equilibrium in external potentials

**The problem.** In a rigid NFW halo, the radius of 90% of a built-in disc fell from 11.7 to 7.6 kpc in 0.1 Gyr.

**The choice.** The potentials are tabulated on the Poisson solver's grid, and added to each of its solutions. All distribution functions then follow with no change. That radius now stays at 11.7 kpc, with 20,000 particles.
The model's text holds the potentials, since servers make step 0 from the text alone, and a branch or a replay may have other physics.

**Which galaxies.** We considered giving every galaxy the potentials' average about its own centre, which needs no rule. But a satellite's wide halo would then get the host's speeds where it reaches the host's centre, and would no longer be the galaxy of its control run.
So only a galaxy whose orbit stays within its own scale length gets them. A satellite has no equilibrium in a tide, and that is usually the subject of the run.

**What was wrong at first.**

- A disc in a rigid halo, with a companion of 1% of its mass, still changed its half-mass radius by 6%. The encounter had put the common centre of mass at the origin, and so the disc 2 kpc beside the cusp. Such a host now rests at the centre.
- Of 84 pairs of a galaxy and potentials, 13 were refused as too cold for any height: all were light discs at the default Q of 1.4. That default is now raised until the disc can have its height.
  Three with a cored halo round a sharp cusp are still refused, rightly, since they have no distribution function.

**What is left.** An encounter's orbits are solved without the potentials, and the command says so. `plummer`, `collapse` and `merger` take no account of them, and say so too.

## A small companion's softening

**The problem.** A star cluster of 20,000 solar masses cut its host's softening from 103 to 0.58 pc, and the time step 452-fold. A softening belongs to a type of particle, and every type got the least that any galaxy needed.

| Option | Why not |
|---|---|
| The host's softening for all | It is ten times the cluster's scale radius, so the cluster dissolves. |
| The least for each type by itself | A cluster still sets that of the host's bulge, and a dwarf those of all three components. |
| A softening for each galaxy in the forces | The tree and the kernels class particles by type. It would change the hottest code for a rare input. |
| Type 4 for every companion with a smaller softening | Scripts select an ordinary satellite's stars and dark matter by their types. |

**The choice.** A companion gets the unused type 4 only if it needs under a quarter of the heaviest galaxy's softening, and only for the types that it would otherwise share. The quarter is a judgement, and was not measured.
Galaxies that share the particles by mass all need the same softening, so this concerns only compact companions and those with an `n` of their own. Several such companions share type 4, and the least of their softenings.
