# Shapes, bars and orbits

**The problem.** A halo's shape, a bar's speed, M200 and Vmax, and orbits in a changing potential each needed a download and code of one's own.
None of them needed a new message between servers.

## Shapes

| Option | Verdict |
|---|---|
| Fit a sample on the front server | Not built. Ratios to 0.01 need about 100,000 particles a shell, which is 14 MB for ten shells, and a larger run would be no more exact |
| A new kind of task that fits all shells in one pass | Not built. Each shell has its own axes, so it would test each particle as often |
| **A `Binning` for each shell and round, in a stretched frame** | Chosen. A frame's axes need not be unit vectors, so its radius can be the ellipsoid's |

The sums are reproducible, and the axes come from Jacobi's rotations, which need only square roots. So every pool goes through the same rounds.
A shell settles when a round changes it by under 3e-4, or by less than two of its particles would. Without the second rule, a small shell could swap a few particles back and forth for ever.
Its short axes must also keep their own lengths [as far as the noise allows](../bugs/closed/narrow-shells-never-converged.md), or a fit that shrinks toward a needle would pass.

## Pattern speeds

The method is that of Dehnen, Semczuk and Schönrich (2023), as we recall it. A `Binning` has only products of two quantities, so the window and 1 / R are applied afterwards, to 4,096 rings. Those were 256 even ones at first, and a tester (a model) got a speed 38% too low with a window of a thousand bar lengths. They are now logarithmic.
We first took 512 of those, but the outer ones were then so wide that particles which changed their ring made the angle jump. Over six intervals of one bar, the worst miss of the speed was 2.7% with 512 rings, 1.8% with the 256 even ones, and 1.2% with 4,096, as with no rings at all.
Their program also finds the bar's extent. We ask for it, since a window that moves from step to step would turn the angle by itself.

These compare the speed with the change of the angle, over 25 intervals of 2 Myr in a disc that has formed a bar. The figures are the error of the whole turn, and the worst of one interval.

| Frame | 20,000 particles | 100,000 |
|---|---|---|
| It moves steadily | 0.06%, 0.7% | 0.07%, 0.3% |
| `follow` | 5.6%, 18% | 1.4%, 11% |
| The centres of `follow`, with their own differences as the velocity | 0.03%, 19% | 0.08%, 7% |

We first took the miss under `follow` for noise, and a longer series made it larger. The tracked centre is the nucleus, which wanders by 10 to 30 km/s against the tracked velocity, and that turns the angle of a lopsided disc.
So the aim of 2% holds in a steady frame, and under `follow` only over many steps of a larger run. One step cannot know how its centre wanders.

Eight more seeds of 20,000 particles show that this is noise, and no bias. The centre wandered at 19 to 33 km/s. Over 100 intervals, the whole turn was off by −2.2 to +2.1%, with a mean of −0.5 ± 0.5% and a scatter of 1.3%. Over 25 intervals the scatter was 2%, and the worst of 32 was 5.4%.

## M200 and Vmax

They go by a group's bound members, so that a satellite has its own. The catalogue keeps 256 spheres of each group, so `hubble` can change without a new search.

## The evolving potential

Debian's galpy has no expansion that changes with time, so the package evaluates the basis itself, in NumPy. The acceleration is a complex-step derivative of the potential, so the basis is written only once.
Orbits are integrated in the run's coordinates, about centres that move on cubics, so an orbit in the frame is the very same orbit.
At first the frame's velocity and acceleration were that cubic's derivatives, which looked consistent. But the cubic forces a wandering nucleus through a steady velocity, and a tester (a model) saw a resting galaxy's frame accelerate 400 times as hard as its own field pulls.
The frame now has the tracked velocity, which changes linearly between steps, and that line's slope.

In the test, a satellite of a fifth of its host's mass passes, and tracers go round once at a radius of 2. Their median miss is 0.091 with 36,000 particles, and 0.035 with 180,000. So it is the run's own scattering. Without the satellite's series it is 0.56.

## The cost

These are CPU seconds of both servers together, for `encounter` with a seed that no test uses, in one run each on a loaded machine. No query raised a server's peak memory, except that `groups` added up to 28 MB.

| Particles | A profile with kinematics | `pattern-speed` of a disc | `shape` of a galaxy, 8 shells | `groups` |
|---|---|---|---|---|
| 40,000 | 0.002 | 0.004 | 0.024 | 0.7 |
| 400,000 | 0.009 | 0.009 | 0.16 | 2.1 |
| 4 million | 0.07 | 0.035 | 1.1 | 2.6 |

## Branches that add or remove particles

These were not built. Passing the step through the submitter's machine would be short, but is the very download that they should spare.
A branch also answers for its parent's steps, and tracks, `since`, replays and the check of a branch's first digest all take both to have the same particles. Each needs a rule first.
And tracers change the tree's cells, so they would change the other particles' bits unless the tree left them out.
