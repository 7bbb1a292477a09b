# The peers, timed anew

A durable pool reaches the same simulated time 2.7 times as fast as PKDGRAV3, and `evolve` 4.2 times. **The target of three times with durable steps is missed.** SWIFT and GADGET-4 were not timed.

## Method

The particles are `encounter:n=2e6,seed=41,2.mass_factor=0.5,2.inclination=60,2.pericentre=10,2.separation=25,softening=0.048`. Driftwell took 128 steps of 1.6e-4, where 1.61e-4 was advised, with all its defaults.
It was 5968685b with changes to boxes alone. The pool had three servers of two threads, and all six runs ended with the same digest.

PKDGRAV3 3.5.1 was built by GCC 12 for this CPU. It had the settings that were tuned beside release 0.5: `dTheta` 1.1, `dEta` 0.1, `bNewKDK`, six workers, and 1.64 times our softening.
One base step spanned the whole time, so each particle took the longest step that it could. Its errors of force were not measured again.

All ran on six cores of an Intel Xeon virtual machine with AVX-512. Nothing else ran on those, but the other 26 were busy. Loading, the first forces and the output are not timed.

| Seconds | Three runs | Speed over PKDGRAV3's, by medians | At worst |
|---|---|---|---|
| `evolve` | 20.2, 17.6, 17.6 | 4.2 | 3.6 |
| Durable pool | 31.2, 25.8, 27.3 | 2.7 | 2.4 |
| PKDGRAV3, with a core for each worker | 74.7, 82.2, 73.6 | | |
| PKDGRAV3, with no pinning | 97.0, 112.4, 93.5 | | |

## A wrong first result

The runs without pinning alternated with ours, and gave the pool 3.6 times. Then we saw two workers share a core, while the thread that spins for MPI had one to itself.
So we pinned the workers and ran PKDGRAV3 three more times, within ten minutes. Those are the runs that count, although they did not alternate with ours.

SWIFT and GADGET-4 were built, but the six cores were ours for too short a time. Beside release 0.5 they took about two and four times as long as PKDGRAV3 on this case.
