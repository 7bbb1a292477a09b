# A server can still run out of memory (open)

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it shows.** [The account of memory](../../decisions/one-memory-account.md) shrinks caches, but cannot refuse work. One server of 80 was killed by the kernel before it existed. A later trial with `--memory 400MB` peaked at 360 MB, but had no large move and no queries at the same time.

**It has now been staged.** Five servers had `--memory 160MB`, and a run that just fits on three. Two of them went, while clients flooded the rest. Each row is one trial.

| Queries | The highest peak, in MB |
|---|---|
| None | 121 |
| Sums over lists of 100,000 IDs | 153 |
| The nearest 100,000 particles | 180 |
| Cutouts of all 830,000 particles | 217 |
| All three | 300 |

**The cause.** The move alone fits. Each kind of query is admitted out of a budget of its own, which here is under 4 MB, but one that needs more than the whole budget is admitted if it is alone of its kind.
A cutout's first scan could bring a million particles on any server.

**What was tried.** The first scans now stay within that budget. With cutouts alone, the peak before the move fell from 176 to 115 MB, but that after it only to 211 MB. That trial had an unoptimised build. We did not find what takes the rest, and suspect the work of the slices' holders.

**Answers now claim their memory.** A profile of the heap showed 47 MB in the buffers of HDF5 writers, about 40 MB in one answer of `nearest`, and 9 MB in copies of requests' bodies.
Cutouts, tracks and wide queries now claim their peak from `AnswerMemory`, which refuses what does not fit. Small servers use smaller scans and buffers, and do not remember answers to large bodies. The test then passed in its one run.

**The cost.** A small server refuses some large queries that it used to attempt.

**The other work claims too.** [Holders, errands, fields and moves](../closed/work-claimed-no-memory.md) now do. These are the highest peaks in MB, each of one trial, with the run at the brim.

| Queries | `--memory` | Before | After |
|---|---|---|---|
| None | 160 | 141 | Not measured |
| `groups`, and afterwards `field` beside it | 160 | 181 | 150 |
| Sums, pictures and `bound` | 160 | 188 | 148 |
| Seven or eight kinds at once | 160 | 220 | **224** |
| Eight kinds at once | 320 | 378 | 307 |

**What is left.** On the smallest servers, the run alone leaves 20 MB. One answer or errand and one piece of work are always let in, or a full server would answer nothing, and each can take 25 MB.
The scrub and the copying of slices claim nothing, and a holder keeps the cells of its largest picture. We did not find what made the one peak of 224 MB. The two other servers of that trial reached 163 and 169 MB.
To keep 60 MB more from the particles would refuse runs that release 0.6 computes. A move waits only briefly, so an answer that is in a long scan can outlast the wait.

**The tests.** `tests/known_issues/full_server_test.cpp` shows what a full server admits, and `test_memory_is_short.py` floods a real pool until it passes its limit. Both are expected to fail.
