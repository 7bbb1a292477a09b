# Thousands of waiting runs overload the leader (open)

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it shows.** From about 1,700 waiting runs, [the leader's loop stood still for up to 1.2 s](../../decisions/thousands-of-runs.md), and epochs ended without a fault.

**What was tried.** Seven commands at once submitted suites to three servers, beside a main run, on a machine whose 32 cores had a load of 30 to 250. At about 2,000 runs the lead changed twice without a fault.
Orders took 41% of the leader's loop, and up to 256 of them could be carried out in one turn. They now get turns of 50 ms, with as long a rest (`PacedTasks`).

We restarted that pool with the change. Each server stood still for 2 s at first, probably to check every run's signature. The lead then held for two minutes, while the machine's load was at its lowest, and from about 3,500 runs on, two to six epochs ended each minute.
The pool took 4,000 runs and refused the next, but some commands failed for lack of an answer, and the main run all but stopped. The leader's loop was then getting 3 to 10% of a core, so the trial does not tell how a pool with cores of its own would do.
A return on an empty disk was not tried in that state.

A third flood, with an optimised build at a machine load of about 100, added 3,997 runs in under seven minutes. The lead changed six times meanwhile, each time in about half a second,
because the leader's loop stood still for up to 1 s and its links seemed to stall. About two runs finished each second.

**Elections are now small.** Every answer to a poll, and each epoch's first append, used to carry the last 12 commits of every run: about 8 MB for 4,000 finished runs.
A question now has [a checksum of each resting run's last commits](../../../src/cluster/consensus/history_tails.h), and a server that agrees leaves the run out. Leaving them out is not safe by itself, since that server's history epoch would back another's false commits.
So the candidate asks again about any run on which someone differs, and `tests/model/tails.pml` checks that. A newer configuration in an answer is abridged too.
With 4,000 runs on which both agree, the runs take under 1 kB of an answer (`HistoryTailsTest`), and by calculation about 90 kB of the question. [A server that is far behind](../closed/needed-server-gets-all-commits-at-once.md) fetches its commits in pieces.

**A restart and an empty disk.** The third flood's pool had 3,998 runs, of which 2,397 had finished their 30 steps. We started it with these changes, in an unoptimised build at a load of 100 to 160, and timed how long the main run took to make 20 more steps.

| After | Seconds |
|---|---|
| A restart of all three servers | 57 |
| The leader's death | 6 |
| Its return, until all took part | 33 |
| A return on an empty disk, until all took part | 60 |

The last digests of 60 sampled runs were unchanged on the server that had lost its disk. But eleven epochs opened where four would do, and servers stood still for 3 to 5 s after their start.

**A busy loop passed for stalling links.** With an optimised build on four cores, which compilers shared, the lead changed six times in two minutes from about 3,300 runs on. Each time the leader's lab was said to hold up the steps with its links.
Its loop was always at work, so each ping waited behind a few appends, reviews and orders. The next leader had the same work. The time for which the leader's loop computes is now not charged to its links (`DelayLedgerTest.TheLeadersOwnWorkIsNoStallOfItsLinks`).

**Runs come in pieces.** A server with an empty or old disk got all runs in one append, which went to every server, and verified all their signatures at once. It now fetches them from the leader with its commits, about 64 at a time, and verifies each piece as it comes.
A restarted server verifies its own before it answers anybody. The append that follows names the same configuration as before, and is checked in the same way, so no rule of the consensus has changed. The situation `many-runs-missed` shows it. A server of 0.6 still gets them at once.

**The long test.** `test_four_thousand_runs_outlast_a_restart_and_an_empty_disk` runs only with `DRIFTWELL_LONG_TESTS`. Its main run keeps over 10,000 steps, and about 700 of the others have finished their 30 when the servers are killed.
It ran once without these two changes and once with them, on four shared cores. The first time it did not yet count elections.

| | Without | With |
|---|---|---|
| Changes of the lead during the flood | At least 6 | 0 |
| Seconds from a restart of all servers to 20 more steps | 18 | 10 |
| The same after a return on an empty disk | 13 | 13 |

A second trial with the changes **failed**, on 14 shared cores while the machine's load was 60 to 80. The lead changed at least six times during the flood, four of them for links that seemed to stall: time in which the loop waits for a core is still charged.
All of the test's other checks held, with 11 s after the restart and 16 s after the empty disk. So the one pass does not show that the lead now holds, and the two columns had different loads.

**What is left.**

- Each append still costs every server time in proportion to the number of runs. When the machine's load was over 100 on 32 cores, the same pool's loops stood still for up to 2 s, and an epoch ended about every five seconds. No single function dominates.
- A server that has fetched its pieces takes them into its log all at once. That kept it silent for 0.7 s, where 0.9 s ends the epoch. Thousands of long histories were not tried.
- `revoke` checks each run's history and snapshots in turn. We stopped it after 80 s, when single requests took 2 s.

**The test.** `tests/known_issues/test_four_thousand_runs.py` repeats the flood, with the whole pool on one core, and is expected to fail. It runs only with `DRIFTWELL_LONG_TESTS`. Beside that second trial it failed as expected, with two changes of the lead.
