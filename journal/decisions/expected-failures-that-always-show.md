# Expected failures that always show

**The problem.** Of 37 assertions in `tests/known_issues`, 16 were marked as failing only sometimes. Neither outcome failed such a test, so nobody would have noticed a fix, or a test that no longer staged its bug.
The test of campaign 306 excused any failure, even a wrong digest.

**The rule now.** An expected failure that passes is a failure. There is no option against that.

| The bug | How it is shown |
|---|---|
| The three bugs of owed steps, a replay without memory, the slow return of lost steps, and too many peers | Staged situations of the simulator. Of four seeds, three showed the slow return, and all showed each of the others |
| Gaps beyond their bound | The simulated day on 24 servers, with the fault aimed where it costs most |
| Full uplinks | A unit test of the send window. The real pool must go on with the right digests |
| A full server's memory | A unit test of what it admits. The real pool gets six kinds of query in place of three, until it passes its limit |
| An expired invitation | The honest servers are paused, so that none can reach the victim first |
| A flood from many addresses | As before. A connection costs 53 to 66 µs, where 20 are allowed, and crowded cores only add to that |
| A pause that a clock hides | A real pool. Whether a request or the news of the deletion is read first is a race, so up to 19 pauses are tried |
| Thousands of runs | As before, on request. It needs a leader that is short of CPU time, so the whole pool now gets one core |

**One seed is not enough.** A seed repeats exactly, but a change to the product can give it another history. So these tests try seeds in turn, and stop at the first that shows the bug. The situations may try eight, and the day's faults 60.

**A situation reports its breach with `expect`,** which counts it and goes on. So the referees still check everything else, every digest included, and the pool must still recover.
Two situations waive that from their fault on, since the referee cannot follow a replaced run back, and is too slow for 200 disks.

**What the simulator assumes.** Its side jobs are quick and share no core. So two situations lengthen them to what was measured on real pools: the run's pace for a restoration, and a third of it for the replay of an owed step.

**Campaign 306.** `tests/faults/findings.py` excuses only two complaints: a stall while lost steps are outstanding, and a client that gave up on a step which was being recomputed. Any other fails the test, and so does a record in which no digest was checked.

## The first attempt

Most of this was written in 87e69c3a, and held back for four objections of its review.

| The objection | The answer |
|---|---|
| The flood's rate rose fivefold, so its test could not notice a cheaper connection | The rate stays as it was |
| The real pools that had found an endless wait for room would run only in the simulator | They stay, as `tests/cluster/test_overfilled_pool.py` |
| Two tests of gaps would excuse any lack of commits | A gap of over twice its bound fails them |
| The overload by thousands of runs would have no test | It keeps its test |

## What stays looser than in release 0.5

- The simulator's limit for progress grows with the steps that are recomputed, and its check that old steps go starts again at a change of run, for [the same reasons as before](../trials/what-the-simulator-faked.md).
- No seed is known to catch the planted bug `slices-dropped-under-a-replay`.
- Two tests of memory have smaller runs, since the fuller ones meet [an open bug](../bugs/open/server-can-run-out-of-memory.md) now and then. `make test-long` runs one of them at its old size.
