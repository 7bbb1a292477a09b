# Substeps for the near pull of black holes

A black hole set the step of the whole run. In an encounter of 2M particles with a softening of 6 pc, two holes of 1e8 solar masses made the step five times shorter.
A pool was then only half as fast as PKDGRAV3 and SWIFT, which give each particle its own step.

## The choice

A prototype compared three schemes in one process. Block steps and Hamiltonian splitting gained up to ten times, but do not reverse, and their energy drifted by 2e-3 to 9e-3 in long runs.
Splitting only the holes' force by distance gained four to five times, reverses exactly, and needs no tree in a substep. We built that. `src/dynamics/black_holes.h` has the method.

It differs from the prototype in three ways.

- **The tree takes the holes for tracers.** The prototype gave them a wide softening there, so their kick was known only to their owner, after its walk. All servers would have had to wait for that one.
  Now each server sums the pull of its own particles on the holes, and sends it with its summaries. All then kick the holes alike.
- **The far part is the whole force times a smooth share,** so it works for both kernels and any softenings.
- **The pieces of a drift add up to the plain drift.** So a particle that passes no hole needs no extra work but a test of its distance, and K may be odd.

A worker that is new does not know the holes. We take a census in one extra round, in place of storing them in the commits, so the leader knows nothing of them.

## Errors

These are Hernquist nuclei of mass 0.1 and scale 0.15, with holes of 0.01, a softening of 0.006 and 20,000 particles in all. One ran for 20 Myr. Two ran for 30 Myr, merged, and formed a binary. Each run was made once.
The holes recoiled [once in a step](#the-recoil). Each entry is the largest error of the energy, and the greatest speed that the centre of mass gained, in km/s.

| Step | Hole substeps | One hole | Binary |
|---|---|---|---|
| 8.4e-6, the default | 1 | 1.1e-4, 0.01 | 3.7e-3, 0.02 |
| 1.7e-5 | 1 | 4.5e-4, 0.01 | 1.5e-2, 0.02 |
| 3.0e-5 | 1 | 2.0e-2, 0.01 | 0.22, 0.01 |
| 1.5e-5 | 3 | 5.0e-5, 0.01 | 1.1e-3, 0.01 |
| 3.0e-5, the default | 6 | 8.8e-5, 0.03 | 9.8e-4, 0.10 |

So a step 3.6 times as long has the same or a smaller error of the energy. The stars within 50 pc numbered 1,504 against 1,527, and 573 against 550.

## The recoil

A hole can feel its near stars *once* in a step, or *always*, in every substep. We built *once* first, since it needs no messages. But it does not conserve momentum, and the prototype showed it eight times worse for a binary.
Both are now built, and [were measured](../../docs/concepts/validation.md#black-holes) with three seeds. For one hole their energy errors are equal, and *always* has a fifth of the drift.
For a binary *always* has a quarter of the energy error and a tenth of the drift. It even beats a shared step that is six times shorter. **So *always* is the default.**
The models were `galaxy` and `encounter:pericentre=0.05,separation=0.4,eccentricity=0.8`, with a bulge and a hole alone.

Under *always*, a hole's path depends on stars of many servers. We weighed four ways to find it, and built the last.

- **Send the near stars to one server.** A large run has about 3M of them.
- **Hold the hole still while its stars take their substeps,** and add up its recoil afterwards. That conserves momentum with no further message, but a hole at 200 km/s moves a softening length in a step.
- **Stop each drift at every substep for an exchange.** That cuts `depart` and `finish` into pieces, and adds passes over all particles.
- **Send copies of the near stars through the drift first.** The servers add up the copies' pull at each substep, which gives the paths. The slices then drift as before, and a change stores the recoils, so it still replays alone.
  The near stars are computed twice, and every particle's distance is tested twice as often.

The copies are gathered before the path is known, with 2% of room. If the recoils take a hole further, each server gathers again and catches up by itself.
The rounds are those of the census, which is now just the first of them. A step has K more, and half of those come after the walk, so all servers wait there for the slowest.
[The guide](../../docs/concepts/performance.md#time-to-solution) has the cost on one machine. On 600 servers that are 20 to 40 ms apart, we estimate 0.2 s a step for K = 6. That was not measured.

## Speed

For the encounter of 2M particles, the default step with six substeps is 3.2 times as long as without. The stars' own graininess then limits it as much as the holes do.
The two holes take about an eighth of a step's CPU time. Together with [version 10's forces](shortcuts-for-large-runs.md), `evolve` on one thread covers 5.8 times the simulated time of eb82e7a in the same CPU time.
That is from three steps with each of AVX-512 and AVX2, with both programs at once on one core. The holes recoiled once in a step.

In the small nuclei above, the gain was only 1.8 and 2.4 times. The tree's tolerance is a share of the stars' field alone, and no longer of the hole's, so the tree works harder where the hole dominates.
Hedged walks are off in such a run, since a guest does not follow the holes.

## Tests

`black_holes_test.cpp` covers reversal, momentum, instruction sets and orbits. Slices replay from their logs in `IndexedLog.FollowsParticlesPastBlackHoles`, and `tests/cluster/test_hole_substeps.py` has a pool.
`campaign.py --particles 8000 --hole-substeps 6` passed with six kinds of fault for *once* (seed 7301), and with seven for *always* (seed 8101), in 507 steps and about 400 checked answers. Its checker rebuilds the steps from the disks with a drift of its own in NumPy.
