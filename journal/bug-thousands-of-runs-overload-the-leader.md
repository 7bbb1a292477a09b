# Thousands of waiting runs overload the leader (open)

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it shows.** From about 1,700 waiting runs, [the leader's loop stood still for up to 1.2 s](thousands-of-runs.md), and epochs ended without a fault.

**What was tried.** Seven commands at once submitted suites to three servers, beside a main run, on a machine whose 32 cores had a load of 30 to 250. At about 2,000 runs the lead changed twice without a fault.
Orders took 41% of the leader's loop, and up to 256 of them could be carried out in one turn. They now get turns of 50 ms, with as long a rest (`PacedTasks`).

We restarted that pool with the change. Each server stood still for 2 s at first, probably to check every run's signature. The lead then held for two minutes, while the machine's load was at its lowest, and from about 3,500 runs on, two to six epochs ended each minute.
The pool took 4,000 runs and refused the next, but some commands failed for lack of an answer, and the main run all but stopped. The leader's loop was then getting 3 to 10% of a core, so the trial does not tell how a pool with cores of its own would do.
A return on an empty disk was not tried in that state.

**What is left to do.**

- Repeat the trial on idle cores. No single function dominates: an append, a view and a join request each make several passes over all runs.
- By reading, every answer to an election's poll, and each epoch's first append, carries the last 12 commits of every run, so that [disputes](../src/cluster/consensus/disputes.h) are found. That is about 8 MB for 4,000 finished runs, which slow links cannot carry in time.
  A server cannot simply leave out the commits on which it agrees with the asker, since its history epoch would then back another server's false ones. A run that rests in the asker's committed configuration should need none, but that must go through `tests/model` first.

**The test.** `tests/known_issues/test_four_thousand_runs.py` repeats the flood. It runs only with `DRIFTWELL_LONG_TESTS`, and has not been run in that form.
