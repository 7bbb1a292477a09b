# The simulator's campaigns

This entry records each long run of [the simulator](../../docs/internals/testing.md): its commit, its seeds, and what failed. A seed names the same
history only for the same code, so a seed that passes after a change does not show that its old failure is mended.

## Seeds that ran out of CPU time after release 0.6

Four of 500 seeds with `--small-caps` passed the limit of 60 CPU seconds on a crowded machine, at 32779cf1. **The product does not hang in them.** All four pass without the limit.
In each, the simulator makes copies crawl for the retention time and 20 s after every order to remove a server, while the operator repeats the order several times a second.
The longest removals took 68, 39, 78 and 111 virtual seconds, in the order of the table. The last was refused for a minute, for want of a majority or a second machine, and then had 3,200 slices to copy.

**One cause was a leak in the simulator's allocator.** Each request has a thread, which took slabs of its own, and their free blocks were lost when it ended.
In seed 27 of `--files`, which met the same limit, 83% of the sampled CPU time went to clearing new pages. Later threads now use those blocks. No history changes by that, and the limit is as it was.
These figures are from a largely unoptimised build of 147a98a4, whose histories differ from those above, on a crowded machine.

| Seed | CPU seconds and memory before | After |
|---|---|---|
| 5230309 | 18 s, 1,056 MB | 8 s, 91 MB |
| 5230318 | Stopped at 32 s, with 2,476 MB | 46 s, 211 MB |
| 5230360 | Stopped at 30 s, with 1,937 MB | 22 s, 156 MB |
| 5230365 | 21 s, 1,282 MB | 11 s, 98 MB |
| 27 of `--files` | Stopped at 32 s, with 1,748 MB | Stopped at 125 s, with 183 MB |

An optimised build of 829ae834, which has the fix, passes all five, in 4, 18, 9, 5 and 39 CPU seconds. Seed 27 had taken 63 s with its log, of which 30 s were in the kernel.
It is still a heavy seed, with 166 virtual seconds and about 1,900 copies of old slices.

## New seeds on version 0.5.0

| Commit | Seeds | Failed |
|---|---|---|
| ede7069 | 50,001 to 52,000 | Two. Both had found bugs in removals, which were fixed (see below) |
| c06f49e | 52,001 to 55,000 | None |
| e808f7b | 60,001 to 75,000 | Two, and both are open. In 68947 [a lost step came back after 190 s](../bugs/closed/one-step-a-turn.md), where 150 s are allowed. In 73703 [a late append ended an epoch](../bugs/closed/append-overtaken-by-a-poll.md) |
| 7276cbd, the code of the release | 80,001 to 100,000 | Three, and all are open. In 83685 [a revocation listed a thinned step again](../bugs/closed/revocation-lists-a-thinned-step.md). In 89650 [the removal of a leader came late](../bugs/closed/removed-leader-gets-a-copy.md). In 97432 [a recent step was gone](../bugs/closed/recent-step-gone-after-removals.md) |

Three small fixes to the departure of servers came after e808f7b.

## The planted bugs at 03e6405

All 64 planted bugs were tried at 03e6405, and 61 were caught for a fitting reason. The table in [the simulator's guide](../../tests/sim/README.md#planted-bugs) has their seeds from that run.

| Bug | What happened | What was done |
|---|---|---|
| `latest-from-one-server` | The first seed to fail was 226, and its error had nothing to do with `latest`. It had reached [a real bug](../bugs/closed/new-leader-gives-slices-to-a-removed-server.md) | The new situation `latest-across-a-cut` catches it with each of ten seeds |
| `gone-from-an-old-view` | `replay-in-absence` no longer caught it. A server that has not heard from a leader for a second now refuses the request before the planted line is reached | The new situation `replay-just-after-a-cut` asks within that second, and catches it with six of ten seeds |
| `replaced-by-a-copied-step` | It did not build | It was mended, and seed 4 catches it |

These three were run again on bd49c2a with the new situations. The situation that was written for the real bug found [a second one](../bugs/closed/candidate-never-fetches-its-commits.md).
Of 2,000 new seeds at ede7069, two failed: 51007 found [a third](../bugs/closed/removal-with-one-machine-present.md), and 51443 [a fourth](../bugs/closed/handover-stops-the-run.md).
Each of the four has become a planted bug, and was caught. The other 61 were not run again, but the text that each replaces still occurs once.

## After the fixes to storage, replays and revocation

At 63e04de, six of the seeds from 1 to 10,000 failed. None of them showed a wrong step or lost one for good.

| Seed | Failure | Cause | Fix |
|---|---|---|---|
| 191, 5835 | Lost kept steps were not back within 150 s | A restoring replay had only a third of the pool's time | It gets [two thirds](../decisions/restoring-lost-steps.md#the-share-of-the-pool) (ba8e4fc) |
| 5694 | An epoch ended in an internal error | A revocation suspended the active replay, and its slices were deleted while the servers loaded them | Its holds stay until the epoch ends (e17846f) |
| 7832 | A server was not removed within 150 s | The fourth of four removals was refused until the first had ended | The majority is [counted without earlier removals](../decisions/removing-a-server.md#many-removals-at-once) (0975bba) |
| 8787 | A slice was sent twice | The referee was wrong. It allows that after a change of route, but compared only the last hop | It compares the whole route (d97315a), which was independently reviewed |
| 5138 | The seed went over its 60 s of CPU | It needed 62 s, a quarter of which went into adding up the sizes of simulated files | A running total (8b539d3). It then took 39 s |

With those fixes, **all 10,000 seeds passed at da88632, and again at fdecedf.** At da88632, seeds 1 to 1,000 with a hostile member passed too, as did the drills
and staged situations of `make test`, and all 52 planted bugs were caught.

Seed 3969 passes, but only because its history has changed. [Its cause](../decisions/restoring-lost-steps.md#seed-3969) remains: clients' replays still take turns with the run.

At 63e04de the planted bug `gone-from-an-old-view` was still uncaught when every other one had been, and its search was stopped. The situation `replay-in-absence` now
catches it with the first seed.

## Up to the first release

At commit 0ab15ff, seeds 1 to 100,000 took 2.5 hours of one core, on a shared 32-core AMD EPYC virtual machine. **No seed broke a
promise, and two did not recover.** In both, a restarted server could not answer a prepare round, as it did not know the
address of the relay that asked. With the fix (112c657) applied to that commit, both pass.

More campaigns followed, on new seeds and later code:

- At 047fb30, about 80,000 seeds from 100,001. One did not recover, through a fault of the simulator: its operator had
  switched off a server that was still enrolled, and after an outage the pool rightly waited for it. With the operator
  mended, that seed passes.
- At 5c42b5a, which adds detours around broken links, seeds 200,001 to 210,000. None failed.
- At 7f4e1e5, seeds 500,001 to 600,000. None broke a promise, and two hung: a server that had lost its disk during a prepare
  round took the plan made for its earlier self.
- **With that mended (fb45230), the same 100,000 seeds pass.** Fourteen of them reach the new path, those two included.
- At cf94a2b, with new routes for large pools and the new balancer, seeds 700,001 to 725,000. None failed.
- At 7d9492d an independent review ran seeds 1,000,001 to 1,100,000. None
  failed. A packet passed through two forwarders in 18,941 of them, a step was given up for lack of memory in 16,930,
  and committed steps were recomputed in 3,444.
- At d731e8c, seeds 2,000,001 to 2,100,000. None failed.
- **At 2f32d62, which has the last change to the first release, seeds 3,000,001 to 3,100,000. None failed.** In 625 of them the pool reported
  a kept step as lost, which the referee does not count as a failure.

The counts below are those of the first campaign.

| Path | Times | Seeds |
|---|---|---|
| Steps shown, singly or a few at once | 1,678,378 | 99,888 |
| All disks rebuilt and checked | 923,647 | 99,645 |
| Leader elected | 266,105 | 99,993 |
| Slice handed over by the balancer | 1,784,547 | 86,414 |
| Membership changed | 68,299 | 39,815 |
| Run replaced | 7,613 | 7,613 |
| Power cut inside a job | 30,347 | 19,970 |
| Whole-pool outage with a lab's disks old | 12,449 | 8,761 |
| A majority waited, in case its disks were old | 279,754 | 45,146 |
| Damaged copy found | 16,823 | 10,354 |
| Damaged journal found | 10,558 | 6,128 |
| Work given up for a bad disk | 29,467 | 19,310 |
| Both holders destroyed | 5,943 | 5,048 |
| Committed step recomputed and checked | 11,304 | 3,242 |
| Write to etcd took effect after timing out | 125,611 | 70,865 |
| Server woke in a later epoch | 1,190 | 1,140 |
| Poll routed around a silent relay | 55,953 | 14,760 |
| Server left out for its bad links | 5,597 | 5,084 |
| Step taken from a straggler | 308 | 300 |
| Old leader fenced by etcd | 4 | 4 |

When a server or a lab was lost for good, the longest gap between commits was under two steps and 2 s in 23,035 seeds,
up to 5 s in 467, and longer in 24. This is virtual time, just after a storm, with an etcd that starts in 0.6 s at most.

No seed reaches a failed run, a refused or barred server, or the five-minute stall limit.

## Earlier lists of planted bugs

An independent review ran `tests/sim/plant_bugs.py` at commit cf94a2b, and each of the twelve was caught within the first 110 seeds.

| Bug | First seed to fail | Seeds that fail | Usual complaint |
|---|---|---|---|
| `slices-not-synced` | 1 | 31 of 31 | step # is shown with # durable copies |
| `journal-not-synced` | 1 | 31 of 31 | step # is shown, but only # of # servers have stored its commit |
| `commit-on-one-copy` | 1 | 28 of 31 | step # is shown with # durable copies |
| `copies-on-one-machine` | 20 | 20 of 798 | step # is shown with # durable copies |
| `no-epoch-fence` | 2 | 26 of 129 | the pool does not reach # steps after everything healed |
| `no-majority-rule` | 7 | 27 of 99 | step # is shown, but only # of # servers have stored its commit |
| `no-catch-up-rule` | 28 | 20 of 1987 | s# answers with # steps, but # were shown before it started |
| `repeated-migration-batch` | 7 | 20 of 147 | s# reports 'epoch stuck' with no damage to blame |
| `unforeseen-migrants-ignored` | 7 | 20 of 86 | s# reports 'epoch stuck' with no damage to blame |
| `uncommitted-step-shown` | 1 | 31 of 31 | step # is shown, but only # of # servers have stored its commit |
| `pins-ignored` | 109 | 17 of 2000 | step # should be kept, and is gone |
| `plan-for-an-earlier-incarnation` | 1 | 31 of 31 | s# follows a plan that was made for its earlier self |
| `kick-depends-on-the-split` | 2 | 25 of 58 | s# shows step # with # particles and a wrong digest |

Three bugs in the query engine were added later. At commit 7ddcb01 `query-mixes-steps` first failed at seed 8, `query-leaves-out-a-failed-holder` at
seed 20, and `latest-from-one-server` at seed 84.

Fourteen bugs in the keeping of old steps were added too. Ten were caught within 200 seeds, and three more within 500. `removal-does-not-wait` is caught since removals meet slow
links: it failed 12 of 600 seeds, and `copies-fetched-again` 20 of 286. At commit d5b05a2 the seeds from 2,001 to 12,000 were also run without a planted bug. None broke a
check of safety, but **three missed a limit on progress,** and were explained only later: in 2463 and 9131 a server was not removed in time, and in 3969 two replays did not finish.

`plan-for-an-earlier-incarnation` is met by two storms in 100,000, so [the drill](../../tests/sim/README.md#the-drill) stages it.

## Large pools

The guide's counts of peers and messages among 100 and 1,000 servers were taken at c919cd4, before the first release, and have not been repeated. Before servers
[formed groups](../decisions/routes.md), the busiest of 1,000 sent to 401 others in a step (85eab35).

`driftwell_sim --seed 1 --calm` runs `merger` in 40 labs with no faults, and counts the packets that carry a message. Each server has 32,000
particles, a sixtieth of a real share, so its neighbourhood spans more servers than it would at full size.

| The first release | 100 servers | 1,000 servers | Goal |
|---|---|---|---|
| Peers of the median server, either way, over five steps | 29 | 46 | |
| The same, of the busiest | 48 | 84 | 128: met |
| Most peers that one server sends to in a step | 48 | 70 | |
| The leader's messages a step, sent and received | 810 | 697 | At most twice as many: met |

The leader's count includes its own share of the force pass, and the packets that it passes on.

## Rare paths in a campaign of 10,000 seeds

All of the seeds 1 to 10,000 passed, in 111 minutes of CPU time. The simulator counts how often each rare path is reached. These are some of the counts.

| Path | Times | Seeds |
|---|---|---|
| Steps shown, singly or a few at once | 464,067 | 9,991 |
| All disks rebuilt and checked | 170,446 | 9,964 |
| Leader elected | 27,555 | 9,997 |
| Slice handed over by the balancer | 825,972 | 8,910 |
| Membership changed | 9,352 | 4,686 |
| Run replaced | 2,330 | 1,819 |
| Branch started | 2,472 | 1,735 |
| Step replayed backward for a client | 715 | 478 |
| Step reported lost | 2,506 | 991 |
| Committed step recomputed and checked | 7,216 | 961 |
| Kept steps thinned | 6,189 | 2,125 |
| Step refused by a full disk | 4,149 | 1,488 |
| Power cut inside a job | 2,435 | 1,634 |
| Whole-pool outage with a lab's disks old | 1,064 | 761 |
| Damaged copy found | 1,312 | 791 |
| Damaged journal found | 692 | 384 |
| Step taken from a straggler | 67 | 61 |
| Request answered with 410 | 2,906 | 777 |
| More damage than the promises cover | 227 | 227 |

When a server or a lab was lost for good, the longest gap between commits was under two steps and 2 s in 3,476 seeds,
up to 5 s in 240, and longer in 1. This is virtual time, just after a storm.

No seed reaches a failed run, a barred server, or the five-minute stall limit.
