# Some faults stop the run for longer than the promised gap

**Found by.** An independent review of 951aeee.

**This bug is open in part.** It loses nothing, and changes no result. [A blocked thread or disk](../closed/blocked-server-costs-seven-seconds.md) has its own entry.

One worker's fault should cost at most two steps and 2 s, and that of the leader or a lab two steps and 5 s.

| Case | The gap in the simulator | The cause | Now |
|---|---|---|---|
| A thread spins | 116 s | It looked like a long step, and a collapse can make a step thirty times longer without any fault | Fixed. Jobs are short even in a long step, and grow only over many steps. So a job that has had a core for 0.45 s more than a usual step, and for four times as long as any recent job, counts as blocked |
| A worker hangs in a pool of 600 | Up to 0.5 s over the bound, in six seeds of ten | The suspicion timeout alone was 2.25 s, because sound machines fall silent for a second more often the more there are | Fixed. The timeout stops at 1.65 s, since a false alarm costs less than it did. It still grows if false alarms are frequent. This has not run on 600 machines |
| The links inside a lab of eight are all dead | 29 s | The leader's own lab was blamed only for links to other labs. So its servers were left out one by one, with an epoch each | Fixed. The leader now blames its lab, and hands over. 15 of 16 seeds met the bound. In the other, no server could reach any other, so there was no majority |

On real machines a lab whose links failed one by one also passed the bound ([the measurements](../../../bench/records/earlier/fault-campaigns.md#gaps-between-commits)). This case is open.
The situations `fading-lab` and `fading-leaders-lab` stage that cut, which reaches the machines over 4 s, and they met the bound in all 16 seeds on 40 servers.
On 600 machines with steps of 3 s, a cut lab cost a gap of 6.6 s and a lossy one 9.6 s, which are within the bound too. But the misses came with steps of 0.2 s, and nobody has repeated that on real machines.
The simulated day shows it in one of the six seeds that kept a majority, with two steps and 5.5 s (`tests/known_issues/test_gaps_in_a_simulated_day.py`). There the leader's own lab fades, and it has a third of the pool.
Of that gap, 3.5 s pass until the lab is blamed, 1.6 s until another server leads, and 4.2 s until the rest have taken over its slices and made a step.
Every seed needed only one new epoch, so leaving a lab out at its second suspicion would gain nothing. [Better detours](../closed/dead-links-between-labs-stopped-the-run.md) did not end the miss.

**A hang at the start of a large run is fixed.** Sound servers go unheard for seconds while all send their first copies, so we had made everyone wait up to 15 s, for 20 steps.
Now the waiting server asks eight witnesses, chosen first among those that exchange slices with the silent one. It goes on waiting only if one of them has had an answer or is still computing, or if under half of them reply.
The time in which the others compute is free, since the bound allows for that step. Before the first commit the whole patience remains.

| A server of 40 hangs, in `driftwell_day`, where the bound is 5 s | The longest gap before | With witnesses |
|---|---|---|
| 8 s after the submission | 13.6 s | At most 4.0 s |
| 12 s after it | 10.3 s | 4.4 s |

Those figures rest on an estimate, by which a young run's short logs load up to four times as fast as was measured for usual ones. With `--long-logs`, which charges the measured cost, the earlier hang costs 6.0 s.
Of that, 1.8 s pass before the epoch ends, and 3.2 s go to loading the slices and repeating the step. As with the crash below, only a takeover within the step would shorten that, so no fix was tried.
A trace of that opening shows that one backup at half speed loads for 1.74 s, and no other server for more than 0.68 s. Its one slice has 0.80 million particles, where the lost server's eight have 0.37 million on average.
The simulated run has so few particles that its first cuts are rough. Those of a real run should differ by a few per cent, so part of the miss may belong to the model. That has not been confirmed, and the test is unchanged.

**A witness that works ahead no longer prolongs the wait.** Two more fields in a commit gave `simulator_hang_8_s_into_a_large_run` another history, with a gap of 5.3 s. One slow witness was still busy 1.7 s into the silence, with a step beyond the one that could not commit.
Such work now does not count. Of 16 seeds with a hang after 8 s, the gap went from 5.3 to 4.4, 8.9 to 6.7, 6.1 to 5.3 and 4.4 to 5.0 s in four, and the rest moved by at most 0.1 s. No seed had a further false epoch. **Five seeds still pass 5 s** (6, 8, 9, 10 and 16), where six did, and so does seed 10 with a hang after 12 s.

Finer first cuts and [a fairer blame](../closed/one-hang-was-held-against-a-lab.md) have since mended nearly all of those, and [three faults of detours](../closed/dead-link-in-a-group-ended-epochs.md) are mended too.
With `--long-logs`, twelve seeds now have gaps of at most 4.2 s, and `simulator_hang_with_long_logs` demands the bound.
One of 56 days without it still has a gap of 5.2 s (seed 14, with the hang after 12 s). It comes before the hang: a server at a tenth of the speed is given work, and one step takes 4.2 s. `tests/known_issues/test_gaps_in_a_simulated_day.py` shows it.

The price is that a sound server which stands still for 2 s in those steps can end an epoch, as it does later. We did not let the leader decide, since a server whose parent is silent may not reach it.
Dead links between servers that others can still hear [are gone around](../closed/dead-links-between-labs-stopped-the-run.md).
`driftwell_day --dead-links-at 8` tries to show that, by cutting a server off from its eight backups. With seed 1 no epoch ends and the longest gap is 4.1 s, which `simulator_dead_links_early_in_a_large_run` now requires to stay within the bound. Seeds 2 to 4 had 4.0 to 4.3 s.

**The limits.** A thread that spins on a throttled server is found later, in proportion. One that spins before its epoch has committed a step [is found as quickly as any other](../closed/spin-before-the-first-commit.md).
So is, in a small run, [one just after step 0](../closed/spin-in-the-first-steps.md). Before step 0 is committed there is no step to measure by, so a spin costs two minutes. So does a second spin in the first three steps.
A side run's jobs have no such limit, so a spin in its first steps held it up for all of the 400 s that we waited, in eight seeds of eight (`tests/known_issues/test_early_spin.py`).
No fix was built for that. A side run gives way to the active one, so its first jobs may well look like spins, and each false alarm would end the epoch of all runs.

**The tests.** The situations `spinning-thread`, `hang-in-a-large-pool` and `dead-links-inside-a-lab`, and the tests `simulator_hang_*`.

**One worker's fault on real machines.** On 80 machines with a mean step of 3 s, a power loss cost 10.9 s and a kill 9.9 s, where about 8 s are promised. [The costs of a recovery](../../trials/what-faults-cost.md) and one step add up to more than that bound, so it needs a takeover within the step, which was not built.
In the simulated day on 80 servers a silent worker cost two steps and 1.6 to 2.1 s in four seeds. `tests/known_issues/test_gaps_in_a_simulated_day.py` has the worst.

## Four attempts that were dropped

Each was built, and run in `driftwell_day` with the flags of the expected failures above.

| For | The change | What happened | Why it was dropped |
|---|---|---|---|
| A fading lab | The leader's own lab is blamed as a whole at its second suspicion, as other labs are | The gaps were the same to 0.1 s in six seeds | It gains nothing |
| A fading lab | A lab is left out after half the delay that `kDelayWorthARecovery` allows | Of 20 seeds, 14 opened a new epoch after the cut. Two missed the bound before, by 0.7 s, and none after. Eight gaps shrank, by up to 3.6 s, and five grew, by up to 2.6 s | It only lowers a threshold that keeps sound labs at work on real networks, which the simulator cannot judge. It is the one to try on real machines |
| One worker's fault | The suspicion timeout stays at 0.9 s, whatever the pool's size and the step | Two steps and 1.4 to 1.6 s in four seeds, against 1.6 to 2.1 s. But a pause of one second then ended an epoch in four seeds of four, against none | It trades the miss for false alarms, and cannot help after a kill, which is noticed at once |
| An early hang | Slow servers are four times as strongly avoided as the backups of costly slices | Gaps of 3.7 to 9.7 s in eight seeds, against 3.0 to 5.6 s. Four passed 5 s, against two | It is worse |

In the fading lab's failing seed, the leader names a successor 3.9 s into a cut that is complete after 4 s. That server never logs the request, and another is elected 1.9 s later.
No takeover within a step was built, and the fading lab was not staged with steps of 0.2 s.
