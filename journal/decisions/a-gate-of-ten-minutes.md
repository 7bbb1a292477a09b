# A quicker `make test`

**The problem.** `make test` took 29.5 minutes on 32 cores at release 0.7, and 100 beside other builds. Two sets of changes failed in it too late to be mended.

## Where the time went

These are from a machine with 32 virtual cores of an AMD EPYC (Zen 5), all of them busy.

| Work | Core-minutes | Now |
|---|---|---|
| Building the product and its tests | 95 | Cached across checkouts. Its keys had held the checkout's path |
| Building releases 0.5, 0.6 and 0.7 | 173, beside some other work | Built once for each compiler and set of libraries |
| clang-tidy | About 60, estimated from samples | Each clean result is cached |
| The simulator, the model and the unit tests | About 80, likewise | Unchanged, beside the system tests |
| The system tests | About 230, the remainder | The same tests, on 40 workers in place of 11 |

The system tests add up to 24,500 s of waiting and computing, so 11 workers could never have been quick.

## What was tried

- **All stages side by side.** The first trial had 28 cores, a warm build and no cached lint. It took 16.8 minutes and 375 core-minutes, and no core was idle. So the gate is now bound by the CPU, and more workers gain nothing.
- **Confining each worker.** A small pool steps as fast as it can, and one test could take a dozen cores. Each worker now shares four cores with five others. With 31 workers on 18 cores, one test of 2,072 failed for the crowding: a computation of 77 s met the limit of 240 s that ends a hanging command. It now runs on the reserved cores, with the same limit.
- **Two workers a core** were no quicker, since the CPU binds, and failed. A pool of 32 servers on four shared cores never kept a leader, and a flood of 1,000 connections took 590 s in place of 33. The floods now have reserved cores.
- **Spreading large pools over all the ordinary cores,** with five workers to three cores, failed too. The 32 servers need a core-minute in all, but each stood still for seconds behind other tests' servers. A run of 5,900 tiny steps also reached only 4,774 in 240 s, since each step waits for several wake-ups. Such `heavy` tests now follow the campaigns on the reserved cores, and there are three workers to two cores. No test's limit or load changed.
- **A session for each worker.** Linux shares a core evenly among sessions, and each server starts one. Without this, all test clients together would count as one server, and `nice` does not act across sessions.
- **One worker for a file with a shared fixture.** In the first trial, setting fixtures up took 1,320 s. `test_packages.py` made the packages three times.
- **The list of durations** had 328 tests, and lacked most known issues. In the first trial those started last, and the last 3% of the tests took three minutes.
- **The lint's key** is made of the files that the compiler listed for the object, so a hit needs no preprocessing.

## What was not done

- **A quicker simulator.** Its profile is flat: the largest function has 4.5%.
- **Unity builds.** They would save only on a cold cache, and make each edit dearer.
- **A control group for each test** would share the cores more fairly than affinity does, but needs root.
- **Test folders in memory** would save some of the 25% that the kernel takes, but the tests would no longer meet a real disk.
- **Caching tests' results,** or shortening any wait, would check less.

## Wrong guesses

We expected about 250 core-minutes with warm caches, from samples on one quiet core. Busy virtual cores share real ones, and are slower. We also expected many failures from crowding, and saw one.
