# Dozens of lost steps take over two minutes to come back in a busy pool (open)

**Found by.** An independent tester's check of the promises, in the campaign with seed 306.

**How it shows.** After two disks are lost twice in a row, about four fifths of a run's kept steps are lost. Some are still unreadable after the campaign's limit of 120 s. They answer 503, and an alert names them. No answer was wrong.

**The cause.** What remains is the amount of work. The run has made 1,000 to 1,500 steps by then, and each lost step must be computed from its neighbour, 16 steps away. That is 900 to 1,200 steps, at the pool's pace of about 11 a second
on four cores. Faster cores do not help, since the run has then made more steps. So the restoration needs nearly all of the 120 s for itself, while the campaign's other runs and its clients' replays also want the pool.

**What was tried.** Every waste that we found is mended: [stretches were computed several times](../closed/overlapping-restorations.md), [a read step waited behind others](../closed/read-step-waits-behind-others.md),
[short replays starved a long one](../closed/long-restoration-starves.md), and [a waiting run had no priority](../closed/awaited-restoration-has-no-turn.md). Each row below is one run of `operations.py all --substeps 3 --seed 306`, on a shared machine.

| Turns of the restoring replays | The run's time for each second of theirs | Further clients | Result |
|---|---|---|---|
| 1 s | 0.5 s | Yes | 34 steps were left at the limit |
| 15 s | 0.1 s | No | All were back 129 s after the second loss, which just passed. The rest of the campaign was not run |
| Short, nearly as now | 0.1 s | No | About 20 were left, on crowded cores with a pace of 6 steps a second |

A later search for waste logged every turn of one such run, on five shared cores. The steps were back 119 s after the second loss, so that fault just passed.

| Who had the pool | Seconds |
|---|---|
| Two replays, which worked toward each other through 640 steps of one stretch | 65 |
| About twenty short restoring replays, for pins and side runs | About 20 |
| The runs, which get at least one step after each short turn | About 30 |
| Clients' replays | 3 |

No long stretch was computed twice, and a replay made about as many steps a second as the run. Nor is repair late: the first loss alone takes most of those steps, since a scrambled step has many slices, and so nearly always one on just the two lost disks.
Letting several short replays share one turn would save about 6 s. That was not built, as it would use up the margin of the bound on gaps without making the campaign safe.
The campaign with `--disk 100MB` and seed 213 can miss the same limit. By its log, readers' owed steps take about half of the turns there, and a slow link shortens each.

Long turns were not kept, because they [break the bound on gaps](../closed/long-turns-of-restoring-replays.md). The campaign's `--balance scrambled` slows every step on purpose, and replays inherit it. We did not try exempting them, as that would only ease the test.

**With runs side by side** there are no turns, and two restoring replays advance at once. The campaign with seed 213 then passed twice. That with seed 306 has not passed.

- One run failed before its loss of kept steps, because the removal of a running server took over 120 s. The machine's load was about 80. We did not find the cause, and three further removals took 50 to 61 s.
- In another, the replays of this small run used four servers each instead of all seven. Of 65 lost steps of the main run, 26 were left at the limit. It was not a release build, and its four cores were shared.
- A third, on two crowded cores, failed because a branch waited over 120 s for its lost step.

The second log shows a new waste. In those 120 s, replays began 143 stints, and many made only two steps. The most urgent replay changes whenever a client reads another lost step, and each change costs a poll, four appends and a load.

**That waste is mended.** A restoring replay that is overtaken now goes on, on a very small share and the idle time, as far as places and memory are free. `ARestorationThatIsOvertakenGoesOn` checks it.
With a fifth of the share for such replays, a step that a client was reading came later than its test allows, so they get 4%.

**Two more runs** of the campaign with seed 306 both stalled at that loss, their 16th fault. The machine's load was over 100 on 32 cores.

- In the first, the run waited two minutes for its newest step, while [a replay computed the same stretch beside it](../closed/restoration-repeats-its-runs-recovery.md). That is mended.
- In the second, with that fix and little optimisation, the run went on, and all but one of the lost steps were back after 167 s. But a client had by then waited 120 s for a step that lay nine steps from a stored one.
  Its replay began only 142 s after the loss. By reading, shorter replays that were also in demand kept overtaking it, while a long one had the place of the oldest. Ranking those in demand by their age is the next thing to try.

**At a412eb5d** the campaign with seed 306 was run once, as listed, and **failed** at its 16th fault: "waited 120 s for every held step to have its copies". It had five cores, which builds and other tests shared. The machine's load rose from 36 to about 100 on 32 cores.
Of 61 lost steps of the main run, 18 were left at the limit. They came back steadily. Two replays worked toward each other through the longest stretch, of over 400 steps, at 1.7 and 1.1 steps a second, and the second began only 68 s after the loss.
We found no long stretch that was computed twice, and built no fix. The record was not checked, and the campaign was not run again.

**The test.** `tests/known_issues/test_many_lost_steps.py`, which is expected to fail. It stages the loss in the simulator. The campaign with seed 306 runs only on request, and excuses nothing but a wait for lost steps.
