# Some faults stop the run for longer than the promised gap

**Found by.** An independent review of 951aeee.

**This bug is open in part.** It loses nothing, and changes no result. [A blocked thread or disk](bugs/blocked-server-costs-seven-seconds.md) has its own entry.

One worker's fault should cost at most two steps and 2 s, and that of the leader or a lab two steps and 5 s.

| Case | The gap in the simulator | The cause | Now |
|---|---|---|---|
| A thread spins | 116 s | It looked like a long step, and a collapse can make a step thirty times longer without any fault | Fixed. Jobs are short even in a long step, and grow only over many steps. So a job that has had a core for 0.45 s more than a usual step, and for four times as long as any recent job, counts as blocked |
| A worker hangs in a pool of 600 | Up to 0.5 s over the bound, in six seeds of ten | The suspicion timeout alone was 2.25 s, because sound machines fall silent for a second more often the more there are | Fixed. The timeout stops at 1.65 s, since a false alarm costs less than it did. It still grows if false alarms are frequent. This has not run on 600 machines |
| The links inside a lab of eight are all dead | 29 s | The leader's own lab was blamed only for links to other labs. So its servers were left out one by one, with an epoch each | Fixed. The leader now blames its lab, and hands over. 15 of 16 seeds met the bound. In the other, no server could reach any other, so there was no majority |

On real machines a lab whose links failed one by one also passed the bound ([the measurements](../bench/records/earlier/fault-campaigns.md#gaps-between-commits)). The simulator's fading labs met it in all eight seeds that were tried, so this case is open and has no test.

**A hang at the start of a large run also passes the bound, and is open.** Sound servers fall silent for seconds while they generate their particles, which cost five epochs on 80 machines.
So a silent server is now waited for up to 15 s at first, and that patience fades over 20 steps. The promise has not changed, and this breaks it. Servers that stay responsive while they generate would need no such patience.

**The limits.** A thread that spins on a throttled server is found later, in proportion. One that spins before its epoch has committed a step of its own still costs two minutes, since loading slices is one long job.

**The tests.** The situations `spinning-thread`, `hang-in-a-large-pool` and `dead-links-inside-a-lab`.
