# Why a long working day collapses

An independent study (by a model) played commit 1092cab2 on 40 real one-core machines with two million particles each and large packets. Each day was played once, with one seed, and no answer was checked. Its logs are not in this repository.

**Faults and researchers are each bearable, but they multiply.** Both arrive by the second, while the balancer recovers by the step.

| Load | Steps an hour | An ordinary step, s | A fault's cost, s |
|---|---|---|---|
| The limit: these machines only computing, in perfect balance | 2,080 | 1.73 | |
| None | 1,350 | 2.7 | |
| Faults, for ten minutes | 1,158 | 2.9 | 3.6 |
| Researchers, for ten minutes | 894 | 4.0 | |
| Both, for 45 minutes | 540 | 5.1 | 13.6 |
| Also a head-on orbit, snapshots and a live series | 313 | 7.9 | 17 |
| Also a submitter's run, and then a series of past steps | 151, and then 109 | 16 and 19 | 23 and 27 |

In the day of 45 minutes, half of the servers had kicked 1.98 s after the top of the tree arrived, 90% after 2.98 s, and the last after 4.15 s. A full core gave 30% of its time to the step, 19% to queries and sorting, 9% to the loop, the network and background work, and 21% to the virtual network and its host. It was idle or throttled for 18%.

| Mechanism | Share of the lost time | How it is known |
|---|---|---|
| A fault costs 2.7 steps. Heirs rebuild visited steps for readers while the pool waits, a finished step is discarded, and one short probe can end an epoch | 39% | The first two were switched on and off |
| Three kinds of query work pass no gate, and have three times the step's weight | 34% | Switched on and off |
| The visited steps outgrow the cache | 13% | A correlation |
| A server that was slow once rests for good | 7% | The logs |
| Absent and slowed servers | 7% | The logs |

Memory, disks and abandoned queries did not matter in that day. None of this is mended yet: see [the open bug](../bugs/open/many-kept-steps-slow-the-run.md).
