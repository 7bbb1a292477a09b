# The working day on 600 machines

## The question

[On 80 machines](days-on-80-machines.md) the day now takes 4.1 ideal steps, with no false epoch and no collapse. On 600, 488c0e0 took 7.4, and no later code has run.
The simulator shows nothing large that grows with the pool. But it has no researchers at that size, and it missed most of what 80 real machines showed.
A wide query calls every server, the leader keeps the inventory of all disks, and each step waits for the slowest of 600.
So: **what does the day cost with 1.2 billion particles, and which part is then the largest?** No smaller pool answers that.

## The answer

de4fe8ff played the day with seed 9616, once. It made **828 steps an hour, at 5.73 ideal steps, which misses the target of 4.0.** The bare step was 0.54 s.
488c0e0 had made 1,020 steps an hour on machines that were 1.6 times as fast. The records are in `bench/records/600/day`.

| Part of the mean step, in ideal steps | 80 machines | 600 machines |
|---|---|---|
| The mean server, with the ideal step | 1.97 | 2.11 |
| The slowest server and hops | 1.40 | 2.51 |
| The first steps of epochs | 0.22 | 0.27 |
| Between epochs, and epochs without a step | 0.31 | 0.70 |
| The rest | 0.18 | 0.13 |

**All three of our guesses were wrong.** Wide queries were as quick as on 80 machines, the leader kept up, and the slowest server was no chance extreme among 600.
It was the same server in 32 of 35 steps. One bucket of particles at a galaxy's nucleus cost it 2 s of CPU in every step, since its leaves each walked the whole tree again.
A server with 92,000 particles took 5.5 s for its forces with that bucket, and 0.3 s for 200,000 without it. That cost grows with N, so no smaller run had shown it.
The balancer saw the bucket, but always dealt out the place where it had been two steps before.

The day also showed that every change of the configuration made each server verify all 200 tokens again, which stalled slow servers for over a second in each recovery.
These three faults were mended afterwards. **The day has not been played again on 600 machines.**

Only 2 of 10,467 queries got no answer, against 1% on 80 machines. Two servers that are away together seldom hold both copies of a slice in so large a pool.

## Three more faults

After the day, all servers ran at full speed without researchers, and a step took about 3 s.

| Fault | Longest gap | Two steps and 5 s |
|---|---|---|
| The leader loses power | 10.4 s | 10.9 s |
| A lab of 15 is cut off for 28 s | 6.6 s | 11 s or more |
| A lab of 15 loses half of its packets | 9.6 s, in the first 30 of its 38 s | 10.4 s |

A branch from step 200 then computed those 28 steps again without faults, and all their digests were equal. The day's own digests were compared with nothing.
N and the identity sum were right in all 229 commits. The force error of 300 particles was 3.6e-4 at the median and 1.5e-3 at the 99th percentile, and six answers of different kinds agreed with each other.

Power losses and disk caps came from outside, some seconds off their plan. That probably explains the epochs at 53 and 384 s, which the report counts as having no fault, but we have not proved it.

## The question of release 0.8

No release since 0.6 has run at this size, and no day at this size has been traced.
**With 1.2 billion particles on 600 machines, when do half, nine tenths and all of the servers finish each phase of a step, what do they do until then, and why are the last ones last?**
On 80 machines the slowest server cost far less than on 600, so no smaller pool answers that. No more than 320 could be had, and [their days have an entry of their own](where-the-time-goes.md).
