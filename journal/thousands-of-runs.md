# Thousands of runs

**The problem.** A pool held 500 runs, and every change of its configuration sent all of them to each server, which wrote them to its journal. A few suites fill that.

**The design.** Runs form blocks of 16, each named by its checksum. An append and a journal entry carry only the blocks that have changed, and configurations in memory share the others (`consensus/run_blocks`).
The leader reviews the holds only of runs that have not come to rest. Only the last 100 finished runs keep the costs of their steps.

**Rejected, by reasoning.** An archive of finished runs outside the configuration would take them out of every loop. But each server's checks of signatures, names and holds would need a second form, and so would resuming and branching.

**Found on the way.** The limit of 4 MB on the configuration counted the runs, so a pool with many would have refused every new token. Runs that waited to begin counted as unsettled, which made the review of holds quadratic: 17% of the leader's loop at 700 runs.

**What is left.**

- Each order still costs the leader time in proportion to the number of runs, since it checksums and checks the whole draft. Ten submitters at once added 21 runs a second at 1,000 runs and 14 at 1,800, on four busy cores and not in a release build.
- Before the review of holds was mended, that flood left the pool in an election after six minutes, at a machine load of 100. We repeated the flood at such a load, with 3,000 runs on four servers, before orders became cheaper.
  From about 1,700 waiting runs on, servers' loops stood still for up to 1.2 s at a time, and eight epochs ended because the leader seemed silent. Each election ended within about a second. A profile of that pool showed many passes over the list of runs, and we had wrongly suspected the signatures. So an overloaded leader explains the elections, but we did not see one that lasted.
- Every update of the holds carries all of them, and a recovery carries one commit for each run.
