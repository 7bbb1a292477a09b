# Weak fields in large runs

**The problem.** On 600 machines with 1.2 billion particles, steps took 4.5 to 7.5 s where nearly all servers needed 2.3. One server spent about 2 s of CPU time on a bucket or so, and another as much on its 104,000 particles.

A leaf whose pulls are over 8 times its field [walks the whole tree again, alone](../bugs/closed/forces-that-all-but-vanish.md). That costs about as much as 100 ordinary leaves. We had called it free, since a merger of 2M particles has only some 60 such leaves.
But their number grows with N, and they all lie where the field vanishes: at the two nuclei, and at the saddle between the galaxies. So they land on two or three servers, for which all others wait.

**Reproducing it.** We generated the 1.5M particles of `merger:n=1.2e9` or `n=4.4e9` nearest to those places, and the rest as an ever coarser sample, which makes 4.4M. Their ordinary pass takes about 1 s on one core of a very busy AMD EPYC (Zen 5).
Each time below is from one run there. Errors are the median and the 99th percentile against direct summation, in 1e-4.

## Nuclei get no second walk

The nuclei had about 270 such leaves with 1.2e9 particles and 650 with 4.4e9. Each tested 10,000 to 30,000 cells. On 12 servers each walked twice on average, as cells were missing the first time.

Those walks bought nothing. The innermost 300 particles had errors of 3.9 and 15 with them, and 3.4 and 16 without. So a leaf is now spared if it is in a *nucleus*:

- the field draws every pair of its particles together, so it grows in all directions;
- at that rate it stays weak over less than three kernel sizes, and for under 0.1% of the run's particles;
- a twentieth of the pulls or more come from inside the softening.

The last rule keeps out light clumps in the hollow of a heavy shell.

## Other leaves share one walk

We first believed that the nuclei were all of it. But the saddle has 41,000 such leaves with 4.4e9 particles.

| Option | Verdict |
|---|---|
| Spare the saddle too | Not built. We found no local test that tells it from the edge of a thin shell, where the second walk is needed |
| Skip all second walks if their share of the run is tiny | Not built. It needs a sum over the pool in the middle of every pass |
| A coarser tolerance | Not built. By our estimate it gains under 2 times before the errors reach their limit |
| **The bucket walks again from the root, in packets** | Chosen |

Which leaves ask for a packet depends on which cells have come, so the result must not. A leaf therefore rounds its tolerance down to a power of two, and a packet is a pure function of its target and that tolerance, computed once for each job.
If cells are missing, the whole job waits, so that its leaves still share. The sums are floats, so a leaf whose pulls are over 260 times its field still walks alone. With 4.4e9 particles, two did.

| Around the saddle | CPU seconds, 1.2e9 | Errors of the 3,000 nearest | CPU seconds, 4.4e9 |
|---|---|---|---|
| Each leaf alone | 4.1 | 2.9, 6.7 | Not run |
| Shared | 2.4 | 2.4, 7.8 | 9.7 |
| Shared, with the fast pair kernel where the near pulls are small, and 32-bit separations in the exact one | 1.1 | 2.4, 7.8 | 2.1 |

What is left is spread over hundreds of buckets, which the balancer can divide. It is mostly pairs: at so fine a tolerance, a leaf meets 260 others.

## Other inputs

Nothing was fitted to these. Each has 230,000 to 700,000 particles, of which 500 were checked in each column. The limits for all particles are 10 and 50.

| Input | CPU seconds before | After | Errors before | After | Weakest 1%, before | After |
|---|---|---|---|---|---|---|
| Shell of radii 17 to 20 | 0.65 | 0.67 | 4.5, 18 | 4.4, 16 | 9.3, 24 | 6.7, 25 |
| Shell of radii 19 to 20 | 1.2 | 1.3 | 2.5, 11 | 2.7, 12 | 4.5, 15 | 4.8, 25 |
| Shell with Plummer's kernel | 0.63 | 0.62 | 3.4, 16 | 3.6, 16 | 3.2, 9 | 3.3, 13 |
| Shell at an accuracy of 3e-4 | 0.79 | 0.82 | 0.7, 3 | 0.8, 4 | 1.0, 3 | 1.5, 6 |
| Zoom region in 1,000 times its mass | 2.8 | 0.85 | 4.1, 15 | 2.9, 15 | 0.4, 10 | 4.5, 11 |
| Tracers in a shell | 1.8 | 0.48 | 1.0, 6 | 1.7, 8 | 0.2, 3 | 0.2, 3 |
| Line, dense beside its softening | 2.2 | 2.0 | 0.3, 1 | 0.3, 2 | 0.0, 2 | 0.0, 2 |
| Line, sparse | 1.5 | 0.27 | 3.5, 20 | 3.5, 22 | 3.2, 16 | 3.2, 30 |
| Ring | 0.27 | 0.26 | 0.3, 2 | 0.3, 2 | 1.8, 5 | 1.3, 6 |
| Flat lattice | 0.24 | 0.26 | 0.5, 5 | 0.6, 5 | 0.3, 1 | 0.4, 2 |
| One soft cusp | 0.20 | 0.16 | 4.5, 22 | 4.5, 22 | 3.7, 23 | 3.7, 23 |
| 300 soft cusps | 0.21 | 0.13 | 0.5, 3 | 0.6, 2 | 2.1, 29 | 2.0, 10 |
| 4,000 tiny clumps | 0.11 | 0.09 | 1.5, 6 | 1.7, 7 | 3.1, 27 | 7.4, 34 |

Shells gain nothing, probably because their weak leaves are few in each bucket. Both changes apply from 200,000 particles on, in physics version 10.
