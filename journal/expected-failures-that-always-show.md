# Expected failures that always show

**The problem.** Of 42 assertions in `tests/known_issues`, 17 were marked as failing only sometimes. Neither outcome failed such a test, so nobody would have noticed a fix, or a test that no longer staged its bug.
Their staging could still fail, and one [did](bugs/run-waited-for-room-for-ever.md). The test of campaign 306 excused any failure, even a wrong digest.

**The rule now.** An expected failure that passes is a failure. There is no option against that.

| The bug | How it is shown now |
|---|---|
| The three bugs of owed steps, a replay without memory, the slow return of lost steps, a submitter's alert, and too many peers | Staged situations of the simulator |
| Gaps beyond their bound | The simulated day on 24 servers, in place of 40 and 80 |
| Full uplinks | A unit test of the send window |
| A full server's memory | A unit test of what it admits. The real pool, which had peaked at 150 to 165 MB of its 160, gets six kinds of query in place of three, until it passes the limit |
| An expired invitation | The honest servers are paused, so that none can reach the victim first |
| A flood from many addresses | Its cost is worked out for 50,000 connections a second, and not 10,000. Only refusing connections can meet that, however fast the machine is |
| Thousands of runs | **Not reliably.** It needs a leader that is short of CPU time, and the simulator charges nothing for the leader's loop. The long test of 4,000 runs demands one leader |

**One seed is not enough.** A seed repeats exactly, but any change to the product gives it another history. The old test of a silent worker missed its bound by 0.1 s, so it would have passed after half of all changes.
So these tests try seeds in turn, and stop at the first that shows the bug. The situations show theirs in five of six seeds or more, and may try eight. The day's faults do in one seed of eight or more, and may try 60.
Even the costliest server, paused late in its step, misses the bound in only one or two seeds of twelve, so we found no staging that needs no search.

**A situation reports its breach with `expect`,** which counts it and goes on. So the referees still check everything else, and the pool must still recover. Two situations waive that, since the referee cannot follow a replaced run back, and is too slow for 200 disks.

**What the simulator assumes.** Its side jobs are quick and share no core. So two situations lengthen them to what was measured on real pools: the run's pace for a restoration, and a third of it for the replay of an owed step.
The situations on small disks have unsteady clocks. With steady ones, the referee demands that a promised step stays stored, and a waypoint that gives way is only owed.

**Campaign 306.** `tests/faults/findings.py` excuses only two complaints: a stall while lost steps are outstanding, and a client that gave up on a step which was being recomputed. Any other fails the test, and so does a record in which no digest was checked.

## Checks that were looser than in release 0.5

| Check | Now |
|---|---|
| A run that fills three disks of 44 MB | It has 170,000 particles again |
| A shown step after three of six servers are lost, or two of five | It must come back with its digest |
| The faulty server before a recheck | It works for 10 steps again. The test pins the last one, where it had rounded down to a kept step that could be older than the server's first |
| P338 and P247 | [An open bug](bug-submit-refuses-runs-that-fitted.md), with an expected failure |
| `AnOwedStepComesBackThoughThePlanHasLostItsRoom` | Not restored. It is [the bug of owed steps without room](bug-owed-step-never-comes-back.md), whose test now always shows |
| The two tests of memory with fuller runs | Not restored. They meet [the open bug](bug-server-can-run-out-of-memory.md) in some runs |
| The limit for progress, and the check that old steps go | Not restored, for [the same reasons as before](what-the-simulator-faked.md) |
| The near slices of outlines | Not restored. That test is newer than release 0.5, and its first limits never held |
