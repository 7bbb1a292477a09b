# Thousands of runs

**The problem.** A pool held 500 runs, and every change of its configuration sent all of them to each server, which wrote them to its journal. A few suites fill that.

**The design.** Runs form blocks of 16, each named by its checksum. An append and a journal entry carry only the blocks that have changed, and configurations in memory share the others (`consensus/run_blocks`).
The leader reviews the holds only of runs that have not come to rest. Only the last 100 finished runs keep the costs of their steps.

**Rejected, by reasoning.** An archive of finished runs outside the configuration would take them out of every loop. But each server's checks of signatures, names and holds would need a second form, and so would resuming and branching.

**Found on the way.** The limit of 4 MB on the configuration counted the runs, so a pool with many would have refused every new token. Runs that waited to begin counted as unsettled, which made the review of holds quadratic: 17% of the leader's loop at 700 runs.

**Cheaper orders.** With 1,000 runs, orders took 55% of the leader's loop, and the review of holds 26%.

| Part of an order | Its share | Now |
|---|---|---|
| Checksums of all runs, before and after | 30% | A submission that replaces nothing needs none |
| The check of the whole configuration | 18% | Such a submission is checked by itself |
| Counting the room on the disks, and the submitter's limits | 42% | As before, but the model is set up only once |

Ten submitters then added 3,000 runs to 16 servers in about 100 s, in a build with the fault that is described below. On 24 they had not done so in 330 s.

**Cheaper commits.** With 600 finished runs, each server's loop spent about 12 ms of each step on passes over them, on a busy machine. Over half of that followed from a new configuration, which each step brought by moving the recent steps on.
So the review of holds rests for 1 ms a run in a pool with over a hundred, and a commit that changes no configuration leaves the store's list alone. A history also keeps its end beside it. The gain from these three was not measured.
That last change merged without a conflict with another one to the thinning of histories, and was not tested again. Between them they ended every run at its 512th commit, until ff756eb5.

**What is left.**

- An order and a commit still take time in proportion to the number of runs, only less of it. In one trial, 1,000 finished runs cost a run on 24 servers 19% of its pace (30ead544).
  That was before finished runs lost their stored holds, and the trial had no control for the machine's drift. The benchmark now has a twin pool for that.
  With it, four servers took about 285 s to accept and finish 3,000 runs (b5f19cae), and the trial was stopped before it had measured the pace.
- Before the review of holds was mended, that flood left the pool in an election after six minutes, at a machine load of 100. We repeated the flood at such a load, with 3,000 runs on four servers, before orders became cheaper.
  From about 1,700 waiting runs on, servers' loops stood still for up to 1.2 s at a time, and eight epochs ended because the leader seemed silent. Each election ended within about a second. A profile of that pool showed many passes over the list of runs, and we had wrongly suspected the signatures. So an overloaded leader explains the elections, but we did not see one that lasted.
- A recovery carries one commit for each run.
