# A run kept at most 1,000 steps, whatever the disks held

**Found by.** An independent review of 951aeee.

**This bug is partly open:** the limit is now 100,000, in a pool of any size. Servers with little memory lower it, but not below 10,000.

**How it showed.** `driftwell run --steps 1300 --keep-every 1` with 100 particles kept only 1,000 steps, with 64 GB free, and said nothing. A pool of 600 servers kept only 333.

**The cause.** Two caps were meant to bound the inventory, which [is now paged](../closed/inventory-of-many-steps.md). Other code had come to rely on them: the leader listed all kept steps at every commit, and a hold was taken to cover 8,192 steps at most.

**The fix.** Both caps are gone, and the leader counts the kept steps without listing them. `driftwell run` prints the pool's alerts, so thinning is no longer silent.

**The tests.** `test_every_kept_step_stays_while_the_disks_have_room`, `RetentionPolicyTest.ThousandsOfStepsAreKeptInALargePoolIfTheyFit` and `KeptStepsAreCountedWithoutBeingListed`.

**What it cost.** A store looks at all of its steps after each commit, so a run of very short steps slows as it keeps more. Against a hostile leader, a server still keeps the commits of only 1,000 or more evenly spaced steps. The others would have to be replayed.
A revocation gives holds back only up to the old caps. At first it went up to the new limit, and an independent tester found that it then called the steps lost which an older version had thinned out.

**What is still open.** Every server has the commit of each kept step in memory, sends them all to a newcomer in one message, and lists the steps in every status. So some limit is needed until those are paged too.
A limit of 50,000 was tried. With 13,000 kept steps, on a machine that had about ten busy threads for each core, the pool then stood still for minutes, and the servers' loops for seconds at a time. The likely cause is that the store looks at its steps
at a low priority while it holds its lock. Up to 12,000 steps, under a somewhat lower load, the run had gone on at about half of its first pace.

A second trial had no limit at all, on a machine with four to five busy threads for each core. A run of 100 particles kept 25,000 steps without a fault, but its pace fell from about 65 steps a second at 10,000 to 25.
Half of the servers' CPU time went into the store's passes over all of its steps: one for the floor, one to delete, two to choose a slice to compact, and one over the files. Each server also grew by 2 kB for each kept step, which nothing counts against `--memory`.
So without the limit a server would outgrow its memory, and the trial was undone. A fix must let the store look only at the steps whose holds or slices have changed, and must keep the catalog and the commits of old steps on disk. Neither has been written.

The store [has since stopped](../../decisions/slots-and-leases.md#many-kept-steps) looking at all steps after each commit.

**Raising it to 100,000.** Four more places read every kept step too often. Each commit compared two whole histories, thinning a history copied a chunk for each commit, a server went through all of its steps for each inventory, and the leader listed them all four times a second.
The first three are gone, and the leader now rests for 50 microseconds a step between inventories. The kept steps may take a sixteenth of the smallest member's memory.

Two servers then ran 100 particles and kept every step, in a build with little optimisation on two busy cores. A step took 6.5 ms of CPU at first, 6.8 ms up to 10,000 kept steps, and 6.4 to 8.0 ms from there to 55,000, where we stopped.
Each server grew by 1.9 kB a step. The pace fell from 168 to 69 steps a second, and gaps of up to 6 s appeared, but most of that came when two more pools were started on the same cores.

Those two pools had three servers and 300 particles each, and went on side by side, one with 10,000 kept steps and one with two. Over six periods of 12 s, a step took 13.6 and 14.3 ms of CPU. Their paces varied twofold, so this shows no cost but cannot resolve 5%.

The faster thinning met a cached end of the history that another change had added at the same time. Together they stopped every run at step 512, until the next merge. Neither change had been tested with the other.

**A trial up to the limit.** Two optimised servers on a crowded machine ran 16 particles, and kept all of 99,991 steps in twelve minutes, with no alert in any of twelve statuses. The pace fell from 183 steps a second in the first minute to 133 in the eleventh.
Each server grew by about 1.6 kB a step, to about 200 MB, and a status by 6 bytes a step, to 590 kB. So the disks alone cannot be the limit: a million steps would take 1.6 GB of every server's memory, and 6 MB in each status.
We did not raise the limit, since servers of release 0.6 list no more than 125,000 steps of a range, and the paging that would end it has not been written.

The alert names the limit. `tests/known_issues/test_many_kept_steps.py` shows it, and is expected to fail.
