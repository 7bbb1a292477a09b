# Nothing bounded the histories of finished runs

**Found by.** An independent tester of storage, and a reviewer of the causes (both models).

**How it showed.** On 0.6, 160 long runs stopped a pool with file systems of 200 MB: after 375,000 steps the log had 64 MB, and its second copy no longer fitted. By reading, a server with an empty disk could not catch up
beyond about 620 long runs, since it took in at most 512 MiB of commits.

**The cause.** Each run kept its last 4,096 commits and about 1,000 older ones, in every server's memory and metadata log. Nothing counted them together.

**What did not suffice.** [The spare file grows with the log](large-log-on-a-full-disk.md), and [a log may pass 2 GiB](metadata-log-written-as-empty.md).

**The fix.** Each server holds all histories to one budget, of 4 to 64 MiB by its disk and memory, and abridges the longest alike (`consensus/history_budget.h`). Three things had relied on whole histories.

- The digests of the last 2,048 steps were taken to be safe in the commits. A commit now goes only once this server's file has its digest, and newcomers and departures look at where the history really has gaps.
- A revocation took such a gap for a forgery, and would have replaced a true run. A gap now proves that only if its steps have no digests, or if not even abridging can leave it.
- Clients follow a run's commits, so those of the last 30 s stay.

A run keeps at least about 35 commits, which makes about 24 MB for 4,000 runs. The commits of kept steps stay too, and are bounded only by the room and the limits for those steps. So a newcomer now takes in up to a quarter of its memory, if that is more than 512 MiB.
Files of their own for resting runs would have kept every energy, but each reader of a history would have had to wait for the disk. That was not built.

**The tests.** `LongHistories` in `metadata_log_test.cpp`. With `DRIFTWELL_LONG_TESTS`, `tests/cluster/test_many_long_runs.py` abridges 16 runs, replaces every server, and compares every digest. Its first two drafts failed: one had too few runs
to be sure of passing the budget, and both gave up before an idle server had to show the result.

The tester's case of 160 runs passed, with logs of 5 to 8 MB. But it ended early, somewhere after 245,000 steps, when the overloaded machine left the pool without an answer for 40 s.
A return to 4,000 long runs follows only from these sizes. It was not staged, and [such a pool has other troubles](../open/thousands-of-runs-overload-the-leader.md).

**The cost.** Beyond about 55 long runs, or fewer on small servers, histories lose their `costs`, and then the energies of ever more steps.
